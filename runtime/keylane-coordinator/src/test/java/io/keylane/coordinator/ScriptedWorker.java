package io.keylane.coordinator;

import io.keylane.api.connector.PartitionBoundary;
import io.keylane.api.function.Timer;
import io.keylane.protocol.BroadcastIdentity;
import io.keylane.protocol.DeclaredSource;
import io.keylane.protocol.EpochKind;
import io.keylane.protocol.EpochSummary;
import io.keylane.protocol.Failure;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.StreamPosition;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.ControlMessage.AssignedPartition;
import io.keylane.protocol.message.ControlMessage.AssignedWorker;
import io.keylane.protocol.message.ControlMessage.Assignment;
import io.keylane.protocol.message.ControlMessage.Dismissal;
import io.keylane.protocol.message.ControlMessage.EpochAcknowledgment;
import io.keylane.protocol.message.ControlMessage.PlacementUpdate;
import io.keylane.protocol.message.ControlMessage.RegistrationRefusal;
import io.keylane.protocol.message.ControlMessage.RegistrationRequest;
import io.keylane.protocol.message.ControlMessage.WarmUpAssignment;
import io.keylane.protocol.message.ControlMessage.WorkerDirective;
import io.keylane.protocol.message.ControlMessage.WorkerPhase;
import io.keylane.protocol.message.ControlMessage.WorkerRegistration;
import io.keylane.protocol.message.ControlMessage.WorkerReport;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.runtime.Environment;
import io.keylane.protocol.runtime.MessageHandler;
import io.keylane.protocol.runtime.ReportSender;
import io.keylane.protocol.testing.SimulatedNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Speaks the worker's side of the control protocol. Partition p is at offset 10 x epoch + p at each barrier. */
final class ScriptedWorker implements MessageHandler {
    static final String SOURCE = "input";
    private static final long REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    final Environment environment;
    final long incarnation;
    String jobName = "job";
    String graphFingerprint = "graph";
    String releasedGraphFingerprint = "";
    String destinationId = "destination";
    boolean hasSink = true;
    int taskCount = 2;
    int mergedTaskCount = 1;
    List<StateSchema> schemas = List.of(createSchema("count", "long"));
    long firstPartitionOffsetsPerEpoch = 10;
    List<SourcePosition> startPositions = createPositions(4, "topic-id", 0);

    List<BroadcastIdentity> broadcasts = List.of();
    Map<String, List<DeclaredSource.PartitionRange>> ranges = Map.of();
    List<String> droppingOperators = List.of();
    List<String> alignedSources = List.of(SOURCE);
    List<String> possiblyMovedSources = List.of();
    Map<String, ControlMessage.AlignmentReport> alignments = Map.of();
    Map<String, List<PartitionBoundary>> boundaries = Map.of();
    Map<String, Integer> sinkPartitionCounts = Map.of("output", 2);

    long drainedEpoch = Long.MAX_VALUE;
    boolean isAcknowledging = true;
    boolean isTakeoverComplete = true;
    boolean isPublishing = true;
    boolean hasOutput = true;
    boolean acceptsPlacements = true;
    boolean needsCheckpoint;
    boolean hasInputEnded;
    long maxWatermark = Long.MAX_VALUE;
    EpochSummary summary = EpochSummary.EMPTY;
    Failure failure;
    WorkerPhase phase = WorkerPhase.READY;

    Assignment assignment;
    WorkerDirective directive;
    String refusal;
    List<String> requiredSources = List.of();
    Assignment warmUpAssignment;
    boolean isDismissed;
    long triggeredEpoch;
    long completedEpoch;

    private final List<String> coordinatorNames;
    private final ReportSender reports;
    private final List<EpochAcknowledgment> acknowledgments = new ArrayList<>();
    private long acknowledgedEpoch;
    private long publishedEpoch;
    private long lastOutputEpoch;
    private int placementVersion;

    ScriptedWorker(Environment environment, List<String> coordinatorNames) {
        this.environment = environment;
        this.coordinatorNames = coordinatorNames;
        this.reports = new ReportSender(
                environment,
                coordinatorNames.stream().map(SimulatedNode::createEndpoint).toList());
        this.incarnation = environment.createRandom().nextLong();
        environment.getTransport().setHandler(this);
        environment.getMainLoop().execute(this::handleTick);
    }

    static StateSchema createSchema(String state, String valueFormat) {
        return new StateSchema("operator", state, StateSchema.Kind.VALUE, "string", "", valueFormat);
    }

    static List<SourcePosition> createPositions(int partitionCount, String identity, long offset) {
        return IntStream.range(0, partitionCount)
                .mapToObj(partition -> new SourcePosition(SOURCE, partition, identity, offset, Long.MIN_VALUE))
                .toList();
    }

    String getName() {
        return environment.getEndpoint().name();
    }

    WorkerRegistration createRegistration() {
        return new WorkerRegistration(
                environment.getEndpoint(),
                incarnation,
                taskCount,
                jobName,
                graphFingerprint,
                hasSink,
                schemas,
                startPositions,
                sinkPartitionCounts,
                alignedSources,
                possiblyMovedSources,
                assignment != null,
                List.of(),
                boundaries,
                destinationId,
                "exchange",
                false,
                startPositions.stream()
                        .map(SourcePosition::source)
                        .distinct()
                        .map(source -> new DeclaredSource(
                                source,
                                ranges.getOrDefault(source, List.of()),
                                droppingOperators,
                                SourcePosition.countPartitions(startPositions, source)))
                        .toList(),
                broadcasts,
                0,
                releasedGraphFingerprint,
                taskCount * mergedTaskCount);
    }

    @Override
    public void handleMessage(String senderName, Message message) {
        if (message instanceof RegistrationRequest) {
            environment.getTransport().sendMessage(senderName, createRegistration());
        } else if (message instanceof RegistrationRefusal received && received.incarnation() == incarnation) {
            requiredSources = received.requiredSources();
            refusal = received.reason();
        } else if (message instanceof WarmUpAssignment warmUp) {
            warmUpAssignment = warmUp.assignment();
        } else if (message instanceof Dismissal) {
            isDismissed = true;
        } else if (message instanceof PlacementUpdate update && acceptsPlacements) {
            placementVersion = Math.max(placementVersion, update.placement().version());
        } else if (message instanceof Assignment received
                && received.attempt() > getAttempt()
                && findTasks(received) != null) {
            assignment = received;
            triggeredEpoch = completedEpoch =
                    acknowledgedEpoch = publishedEpoch = received.parent().epoch();
            placementVersion = received.placement().version();
            acknowledgments.clear();
            failure = null;
            broadcastMessage(createReport());
        } else if (message instanceof WorkerDirective received) {
            directive = received;
            reports.recordDirective(senderName);
            if (assignment != null && received.attempt() == getAttempt()) {
                boolean isNew = received.triggeredEpoch() > triggeredEpoch
                        || received.completed().epoch() > completedEpoch;
                triggeredEpoch = Math.max(triggeredEpoch, received.triggeredEpoch());
                completedEpoch = Math.max(completedEpoch, received.completed().epoch());
                if (isNew) {
                    environment.getTransport().sendMessage(senderName, createReport());
                }
            }
        }
    }

    private int getAttempt() {
        return assignment == null ? 0 : assignment.attempt();
    }

    int[] findTasks(Assignment received) {
        return received.workers().stream()
                .filter(worker -> worker.incarnation() == incarnation)
                .map(AssignedWorker::tasks)
                .findFirst()
                .orElse(null);
    }

    private void handleTick() {
        if (refusal == null) {
            if (directive == null) {
                broadcastMessage(createRegistration());
            } else {
                reports.sendReport(createReport());
            }
            environment.getMainLoop().schedule(REPORT_INTERVAL_NANOS, this::handleTick);
        }
    }

    private void broadcastMessage(Message message) {
        coordinatorNames.forEach(name -> environment.getTransport().sendMessage(name, message));
    }

    private WorkerReport createReport() {
        while (isAcknowledging && acknowledgedEpoch < Math.min(triggeredEpoch, drainedEpoch)) {
            acknowledgments.add(createAcknowledgment(++acknowledgedEpoch));
        }
        acknowledgments.removeIf(acknowledgment -> acknowledgment.epoch() <= completedEpoch);
        if (hasOutput) {
            lastOutputEpoch = acknowledgedEpoch;
        }
        if (isPublishing) {
            publishedEpoch = completedEpoch;
        }
        return new WorkerReport(
                jobName,
                incarnation,
                phase,
                getAttempt(),
                placementVersion,
                triggeredEpoch,
                List.copyOf(acknowledgments),
                isTakeoverComplete,
                publishedEpoch,
                needsCheckpoint,
                isAcknowledging ? "" : "storage is slow",
                failure,
                publishedEpoch,
                new StreamPosition(Math.min(publishedEpoch, lastOutputEpoch), lastOutputEpoch),
                "",
                drainedEpoch < triggeredEpoch,
                alignments,
                true,
                null,
                null,
                "",
                0,
                0);
    }

    private EpochAcknowledgment createAcknowledgment(long epoch) {
        long watermark = hasInputEnded ? Timer.END_OF_INPUT_MILLIS : Math.min(epoch, maxWatermark);
        int[] tasks = findTasks(assignment);
        List<SourcePosition> positions = assignment.partitions().stream()
                .filter(partition -> Arrays.stream(tasks).anyMatch(task -> task == partition.task()))
                .map(AssignedPartition::position)
                .map(start -> new SourcePosition(
                        start.source(),
                        start.partition(),
                        start.identity(),
                        (start.partition() == 0 ? firstPartitionOffsetsPerEpoch : 10) * epoch + start.partition(),
                        watermark))
                .toList();
        return new EpochAcknowledgment(
                epoch,
                placementVersion,
                positions,
                Arrays.stream(tasks)
                        .mapToLong(task -> hasInputEnded ? watermark : 1000 * watermark + task)
                        .toArray(),
                summary,
                new int[0],
                new long[0],
                List.of(),
                EpochKind.JOB_WIDE);
    }
}
