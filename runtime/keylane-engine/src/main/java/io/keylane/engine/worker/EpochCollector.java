package io.keylane.engine.worker;

import io.keylane.engine.task.TaskCheckpoint;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.message.ControlMessage.EpochAcknowledgment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** Combines the checkpoints of a worker's tasks into one acknowledgment per epoch. Thread ownership: the main loop. */
final class EpochCollector {
    private final List<ArrayDeque<TaskCheckpoint>> checkpointsByTask = new ArrayList<>();
    private final ArrayDeque<EpochAcknowledgment> acknowledgments = new ArrayDeque<>();
    private long nextEpoch;
    private List<SourcePosition> completedPositions = List.of();

    EpochCollector(int taskCount, long firstEpoch) {
        nextEpoch = firstEpoch;
        for (int localIndex = 0; localIndex < taskCount; localIndex++) {
            checkpointsByTask.add(new ArrayDeque<>());
        }
    }

    /** Returns the checkpoints of all tasks, in task order, if this is the last one of its epoch; otherwise none. */
    List<TaskCheckpoint> addCheckpoint(int localIndex, TaskCheckpoint checkpoint) {
        ArrayDeque<TaskCheckpoint> queue = checkpointsByTask.get(localIndex);
        if (checkpoint.epoch() != nextEpoch + queue.size()) {
            throw new IllegalStateException("localIndex=%d acknowledged epoch=%d, expected epoch=%d"
                    .formatted(localIndex, checkpoint.epoch(), nextEpoch + queue.size()));
        }
        queue.addLast(checkpoint);
        if (checkpointsByTask.stream().anyMatch(ArrayDeque::isEmpty)) {
            return List.of();
        }
        List<TaskCheckpoint> checkpoints = new ArrayList<>();
        checkpointsByTask.forEach(taskQueue -> checkpoints.add(taskQueue.removeFirst()));
        acknowledgments.addLast(new EpochAcknowledgment(
                nextEpoch++,
                checkpoints.stream()
                        .mapToInt(TaskCheckpoint::placementVersion)
                        .min()
                        .orElseThrow(),
                checkpoints.stream().flatMap(part -> part.positions().stream()).toList(),
                checkpoints.stream().mapToLong(TaskCheckpoint::watermark).toArray(),
                TaskCheckpoint.combineSummaries(checkpoints)));
        return checkpoints;
    }

    void completeCheckpoint(long epoch) {
        while (!acknowledgments.isEmpty() && acknowledgments.getFirst().epoch() <= epoch) {
            completedPositions = acknowledgments.removeFirst().positions();
        }
    }

    /** Returns the positions of the last checkpoint that has completed since the previous call, or none. */
    List<SourcePosition> takeCompletedPositions() {
        List<SourcePosition> positions = completedPositions;
        completedPositions = List.of();
        return positions;
    }

    /** Returns the acknowledgments after the last completed checkpoint. */
    List<EpochAcknowledgment> getAcknowledgments() {
        return List.copyOf(acknowledgments);
    }

    /** Returns the oldest epoch that is not acknowledged. */
    long getNextEpoch() {
        return nextEpoch;
    }

    /** Returns the local index of the first task whose checkpoint of the next epoch is missing. */
    int findMissingTask() {
        int localIndex = 0;
        while (!checkpointsByTask.get(localIndex).isEmpty()) {
            localIndex++;
        }
        return localIndex;
    }
}
