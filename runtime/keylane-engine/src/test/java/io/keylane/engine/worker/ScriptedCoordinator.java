package io.keylane.engine.worker;

import io.keylane.api.connector.MergeProgress;
import io.keylane.api.connector.PartitionBoundary;
import io.keylane.protocol.AlignmentPlan;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.LaneSchedule;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.runtime.MessageHandler;
import io.keylane.protocol.testing.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Answers each report with the assignment and the directive that a test has set. It decides nothing by itself. */
final class ScriptedCoordinator implements MessageHandler {
    final Map<String, ControlMessage.WorkerRegistration> registrations = new TreeMap<>();
    final Map<String, ControlMessage.WorkerReport> reports = new TreeMap<>();

    /** By worker and epoch. Reports do not repeat each one. */
    final Map<String, Map<Long, ControlMessage.EpochAcknowledgment>> acknowledgments = new TreeMap<>();

    ControlMessage.Assignment assignment;
    long triggeredEpoch;
    CheckpointId completed = CheckpointId.INITIAL;
    boolean isStopping;
    long historyId;
    boolean isElastic;
    boolean permitsLaneCommits;
    long alignedEpoch;
    LaneSchedule schedule;

    /** If not null, task 0 also gets a second partition, which begins at this boundary. */
    PartitionBoundary boundary;

    private final SimulatedNode node;
    private SourcePosition position;
    private long sequenceNumber;

    ScriptedCoordinator(SimulatedNode node) {
        this.node = node;
        node.getTransport().setHandler(this);
    }

    /** Starts the next attempt on the first {@code workerCount} workers, with two tasks each. Task 0 has the source. */
    void startAttempt(int workerCount) {
        List<int[]> outboxShards = assignment == null
                ? List.of()
                : assignment.workers().stream()
                        .map(ControlMessage.AssignedWorker::tasks)
                        .toList();
        int attempt = assignment == null ? 1 : assignment.attempt() + 1;
        ControlMessage.Assignment template = TestAssignments.createAssignment(
                attempt, completed, workerCount, 2, new ControlMessage.Takeover(2, outboxShards, 0, List.of()));
        List<ControlMessage.AssignedWorker> workers = template.workers().stream()
                .map(worker -> new ControlMessage.AssignedWorker(
                        worker.endpoint(),
                        registrations.get(worker.endpoint().name()).incarnation(),
                        worker.tasks()))
                .toList();
        assignment = new ControlMessage.Assignment(
                template.jobId(),
                template.jobInstanceId(),
                attempt,
                completed,
                workers,
                template.keyGroupOwners(),
                template.keyGroupWatermarks(),
                Stream.of(position, new SourcePosition("input", 1, "topic", 0, Long.MIN_VALUE))
                        .limit(boundary == null ? 1 : 2)
                        .map(start -> new ControlMessage.AssignedPartition(start, 0))
                        .toList(),
                new StateCatalog(registrations.get("worker-0").schemas()),
                template.placement(),
                template.takeover(),
                template.eventTime(),
                Map.of(),
                List.of(),
                boundary == null ? Map.of() : Map.of("input", List.of(1)),
                boundary == null
                        ? Map.of()
                        : Map.of("input", new AlignmentPlan(List.of(boundary), false, MergeProgress.INITIAL)),
                isElastic,
                null,
                null,
                null);
        triggeredEpoch = completed.epoch();
    }

    boolean isTriggeredEpochAcknowledged() {
        return assignment.workers().stream()
                .map(worker -> reports.get(worker.endpoint().name()))
                .allMatch(report -> report.attempt() == assignment.attempt()
                        && report.isTakeoverComplete()
                        && report.acknowledgments().stream()
                                .anyMatch(acknowledgment -> acknowledgment.epoch() == triggeredEpoch));
    }

    void completeTriggeredEpoch() {
        List<ControlMessage.EpochAcknowledgment> reported =
                reports.get("worker-0").acknowledgments();
        position = reported.get(reported.size() - 1).positions().get(0);
        completed = new CheckpointId(assignment.attempt(), triggeredEpoch);
    }

    void sendMessage(String workerName, Message message) {
        node.getTransport().sendMessage(workerName, message);
    }

    @Override
    public void handleMessage(String senderName, Message message) {
        if (message instanceof ControlMessage.WorkerRegistration registration) {
            registrations.put(senderName, registration);
            position = position == null ? registration.startPositions().get(0) : position;
        } else if (message instanceof ControlMessage.WorkerReport report) {
            reports.put(senderName, report);
            report.acknowledgments().forEach(next -> acknowledgments
                    .computeIfAbsent(senderName, unused -> new TreeMap<>())
                    .put(next.epoch(), next));
            if (assignment != null) {
                sendMessage(
                        senderName,
                        new ControlMessage.WorkerDirective(
                                1,
                                sequenceNumber++,
                                assignment.attempt(),
                                triggeredEpoch,
                                completed,
                                isStopping,
                                historyId,
                                assignment.jobInstanceId(),
                                alignedEpoch,
                                new int[0],
                                false,
                                false,
                                false,
                                Map.of(),
                                false,
                                new int[0],
                                permitsLaneCommits,
                                schedule,
                                0,
                                0));
                sendMessage(senderName, assignment);
            }
        }
    }
}
