package io.keylane.coordinator.state;

import io.keylane.coordinator.admin.CheckpointSummary;
import io.keylane.coordinator.admin.CheckpointSummary.Outcome;
import io.keylane.coordinator.admin.CheckpointSummary.SourceOffset;
import io.keylane.coordinator.state.Change.CompleteCheckpoint;
import io.keylane.coordinator.state.Change.DeclineCheckpoints;
import io.keylane.coordinator.state.Change.HaltJob;
import io.keylane.coordinator.state.Change.StartAttempt;
import io.keylane.protocol.CheckpointId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The most recent checkpoint outcomes of a job, in identifier order. An outcome never changes. */
public final class CheckpointHistory {
    static final int MAX_CHECKPOINT_COUNT = 4096;
    /** Bounds the snapshot size of a job with many partitions. */
    private static final int MAX_OFFSET_COUNT = 500_000;

    private final Deque<CheckpointSummary> summaries = new ArrayDeque<>();
    private int offsetCount;

    IncidentHistory incidents = IncidentHistory.EMPTY;

    /** Returns the oldest {@code limit} outcomes after {@code after}, or the newest ones if it is null. */
    public List<CheckpointSummary> listCheckpoints(@Nullable CheckpointId after, int limit) {
        if (after == null) {
            return summaries.stream()
                    .skip(Math.max(0, summaries.size() - limit))
                    .toList();
        }
        return summaries.stream()
                .filter(summary -> new CheckpointId(summary.attempt(), summary.epoch()).isAfter(after))
                .limit(limit)
                .toList();
    }

    public @Nullable CheckpointSummary findLastCompleted() {
        for (Iterator<CheckpointSummary> iterator = summaries.descendingIterator(); iterator.hasNext(); ) {
            CheckpointSummary summary = iterator.next();
            if (summary.outcome() == Outcome.COMPLETED) {
                return summary;
            }
        }
        return null;
    }

    void recordChange(Change change, Attempt attempt) {
        incidents = incidents.applyChange(change, attempt);
        if (change instanceof Change.StartEdit start) {
            start.declined().forEach(this::addSummary);
        }
        if (change instanceof CompleteCheckpoint completion) {
            addSummary(summarizeCompletion(completion));
        } else if (change instanceof DeclineCheckpoints decline) {
            decline.declined().forEach(this::addSummary);
        } else if (change instanceof StartAttempt start) {
            start.declined().forEach(this::addSummary);
        } else if (change instanceof HaltJob halt) {
            halt.declined().forEach(this::addSummary);
        }
    }

    void addSummary(CheckpointSummary summary) {
        summaries.add(summary.withSourceOffsets(new PackedOffsets(PackedOffsets.packOffsets(summary.sourceOffsets()))));
        offsetCount += summary.sourceOffsets().size();
        while (summaries.size() > MAX_CHECKPOINT_COUNT || offsetCount > MAX_OFFSET_COUNT) {
            offsetCount -= summaries.remove().sourceOffsets().size();
        }
    }

    private static CheckpointSummary summarizeCompletion(CompleteCheckpoint completion) {
        CheckpointId checkpoint = completion.checkpoint();
        return new CheckpointSummary(
                checkpoint.toString(),
                checkpoint.attempt(),
                checkpoint.epoch(),
                Outcome.COMPLETED,
                completion.durationMillis(),
                completion.triggerEpochMillis(),
                completion.completionEpochMillis(),
                completion.positions().stream()
                        .map(position -> new SourceOffset(position.source(), position.partition(), position.offset()))
                        .toList(),
                "");
    }
}
