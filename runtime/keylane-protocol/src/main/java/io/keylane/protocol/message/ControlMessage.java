package io.keylane.protocol.message;

import io.keylane.api.connector.MergeProgress;
import io.keylane.api.connector.PartitionBoundary;
import io.keylane.protocol.AlignmentPlan;
import io.keylane.protocol.BroadcastIdentity;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.DeclaredSource;
import io.keylane.protocol.DeferredOutput;
import io.keylane.protocol.DiskUsage;
import io.keylane.protocol.EpochKind;
import io.keylane.protocol.EpochSummary;
import io.keylane.protocol.EpochVector;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.Failure;
import io.keylane.protocol.GraphVertex;
import io.keylane.protocol.KeyReport;
import io.keylane.protocol.KnownLeads;
import io.keylane.protocol.LaneSchedule;
import io.keylane.protocol.LaneTable;
import io.keylane.protocol.LogReplay;
import io.keylane.protocol.Measurements;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.PhaseLatency;
import io.keylane.protocol.Placement;
import io.keylane.protocol.ShardCommits;
import io.keylane.protocol.SkippedRecord;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.StreamPosition;
import io.keylane.protocol.WorkerEpoch;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Messages between the coordinators and the other nodes. Each carries cumulative state, so a later one replaces a lost
 * one. Nodes report to the leader every 100 ms and at each change, and less often to followers. Only the leader
 * answers. Attempts, checkpoints and placements in its messages are committed in Raft, and a receiver only ever moves
 * them forward.
 */
public sealed interface ControlMessage extends Message {
    @Override
    default TrafficClass getTrafficClass() {
        return TrafficClass.CONTROL;
    }

    /**
     * Declares a worker's job. Sent until the worker receives a directive or a refusal, and on a
     * {@link RegistrationRequest}.
     *
     * @param incarnation random, and different in each process
     * @param taskCount the worker's execution units, each of which is one task of an attempt
     * @param graphFingerprint equal on workers that have the same graph and shared arguments
     * @param startPositions each partition of each source, at the offset where a new job starts; a worker registers
     *     again while its attempt lacks one of them
     * @param sinkPartitionCounts by target, such as a topic; likewise
     * @param alignedSources those whose keys move when partitions are added
     * @param possiblyMovedSources those of them whose keys may have moved within the input of a new job
     * @param hasHadAssignment whether the process has been part of an attempt, which an earlier leader may have started
     * @param sequentialSources those of which one task reads all partitions
     * @param boundaries by source, its planned additions of partitions, ascending
     * @param destinationId identifies the system that the sinks have reached, or is empty
     * @param exchangeFingerprint equal on workers that can read each other's exchanged records
     * @param hasLocalRecovery whether the process can continue its lane and run a guest; see {@link LaneTable}
     * @param sources all that the version declares, also those without a partition
     * @param uptimeMillis the monotonic time since the process first tried to register; 0 from releases before 0.5.0
     * @param releasedGraphFingerprint the {@code graphFingerprint} of the same code and arguments in release 0.4.0
     * @param configuredTaskCount the tasks that the worker has merged into its {@code taskCount} execution units; 0 from release 0.5.0 and earlier
     */
    record WorkerRegistration(
            NodeEndpoint endpoint,
            long incarnation,
            int taskCount,
            String jobName,
            String graphFingerprint,
            boolean hasSink,
            List<StateSchema> schemas,
            List<SourcePosition> startPositions,
            Map<String, Integer> sinkPartitionCounts,
            List<String> alignedSources,
            List<String> possiblyMovedSources,
            boolean hasHadAssignment,
            List<String> sequentialSources,
            Map<String, List<PartitionBoundary>> boundaries,
            String destinationId,
            String exchangeFingerprint,
            boolean hasLocalRecovery,
            List<DeclaredSource> sources,
            List<BroadcastIdentity> broadcasts,
            long uptimeMillis,
            String releasedGraphFingerprint,
            int configuredTaskCount)
            implements ControlMessage {
        public List<String> listSourceNames() {
            return sources.stream().map(DeclaredSource::name).toList();
        }

        /** Returns whether {@code foundCounts} has a sink partition that {@code usedCounts} lacks. */
        public static boolean hasNewPartitions(Map<String, Integer> foundCounts, Map<String, Integer> usedCounts) {
            return foundCounts.entrySet().stream()
                    .anyMatch(found -> found.getValue() > usedCounts.getOrDefault(found.getKey(), 0));
        }

        /** Returns whether {@code source}, which now has {@code partitionCount} partitions, may have had an addition outside {@code planned}. */
        public boolean mayHaveMovedKeys(String source, int partitionCount, List<PartitionBoundary> planned) {
            int explainedCount = SourcePosition.countPartitions(startPositions, source);
            for (PartitionBoundary boundary : planned) {
                if (boundary.getFormerPartitionCount() <= explainedCount) {
                    explainedCount = Math.max(explainedCount, boundary.newPartitionCount());
                }
            }
            return possiblyMovedSources.contains(source) || explainedCount < partitionCount;
        }

        public WorkerRegistration withPartitions(
                List<SourcePosition> positions,
                Map<String, Integer> counts,
                Map<String, List<PartitionBoundary>> newBoundaries) {
            return new WorkerRegistration(
                    endpoint,
                    incarnation,
                    taskCount,
                    jobName,
                    graphFingerprint,
                    hasSink,
                    schemas,
                    positions,
                    counts,
                    alignedSources,
                    alignedSources.stream()
                            .filter(source -> mayHaveMovedKeys(
                                    source,
                                    SourcePosition.countPartitions(positions, source),
                                    newBoundaries.getOrDefault(source, List.of())))
                            .toList(),
                    hasHadAssignment,
                    sequentialSources,
                    newBoundaries,
                    destinationId,
                    exchangeFingerprint,
                    hasLocalRecovery,
                    sources,
                    broadcasts,
                    uptimeMillis,
                    releasedGraphFingerprint,
                    configuredTaskCount);
        }

        /** Returns whether this release or 0.4.0 has stored {@code fingerprint} for the worker's code and arguments. */
        public boolean hasGraphFingerprint(String fingerprint) {
            return !fingerprint.isEmpty()
                    && (fingerprint.equals(graphFingerprint) || fingerprint.equals(releasedGraphFingerprint));
        }

        public WorkerRegistration withAssignment() {
            return withProcessHistory(true, uptimeMillis);
        }

        public WorkerRegistration withUptime(long newUptimeMillis) {
            return withProcessHistory(hasHadAssignment, newUptimeMillis);
        }

        private WorkerRegistration withProcessHistory(boolean hasAssignment, long newUptimeMillis) {
            return new WorkerRegistration(
                    endpoint,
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
                    hasAssignment,
                    sequentialSources,
                    boundaries,
                    destinationId,
                    exchangeFingerprint,
                    hasLocalRecovery,
                    sources,
                    broadcasts,
                    newUptimeMillis,
                    releasedGraphFingerprint,
                    configuredTaskCount);
        }
    }

    /** The leader has a report from a worker process whose registration it lacks. */
    record RegistrationRequest() implements ControlMessage {}

    /**
     * A worker or storage process cannot join, for example because another one has its name. It exits.
     *
     * @param requiredSources those of the version that a worker must run to join; empty for any other reason
     */
    record RegistrationRefusal(long incarnation, String reason, List<String> requiredSources)
            implements ControlMessage {
        public RegistrationRefusal(long incarnation, String reason) {
            this(incarnation, reason, List.of());
        }
    }

    /** Whether a worker process should get tasks. It only moves forward, in this order. */
    enum WorkerPhase {
        /** It has run neither an attempt nor a warm-up. */
        COLD,
        READY,
        /** It exits once its tasks have moved to other workers. */
        LEAVING
    }

    /** No attempt needs this leaving worker any more. Sent in answer to each of its reports. */
    record Dismissal(long incarnation) implements ControlMessage {}

    /**
     * Lets a cold worker execute a share of the input before it joins, without any effect on state or output.
     *
     * @param assignment has the number of the running attempt, and lists only this worker
     */
    record WarmUpAssignment(Assignment assignment) implements ControlMessage {}

    /**
     * The work of one worker's tasks. Only differences between two reports of one attempt have a meaning.
     *
     * @param nanos the worker's monotonic clock
     * @param busyNanos the time in which the thread of each task was running, in task order
     * @param recordCounts the keyed records of each of the worker's key groups, in key group order
     * @param hasBetterThreadLayout false, except from release 0.5.0 and earlier
     * @param isGuest whether it describes the worker's second lane
     */
    record LoadReport(
            String jobName,
            long incarnation,
            int attempt,
            long nanos,
            long[] busyNanos,
            long[] recordCounts,
            boolean hasBetterThreadLayout,
            boolean isGuest)
            implements ControlMessage {}

    /**
     * States that all segments of a worker's tasks, up to {@code epoch}, have a quorum.
     *
     * @param placementVersion the lowest placement version under which a task counted this epoch's quorum
     * @param positions the worker's source partitions at the barrier, without the identities, which the attempt has
     * @param taskWatermarks the effective watermark of each of the worker's tasks, in task order
     * @param cursorLags see {@link WorkerEpoch}
     * @param replayPositions see {@link LogReplay}; empty after the replay, or without one
     * @param deferredKeys likewise, for the logs that this worker replays
     */
    record EpochAcknowledgment(
            long epoch,
            int placementVersion,
            List<SourcePosition> positions,
            long[] taskWatermarks,
            EpochSummary summary,
            int[] cursorLags,
            long[] replayPositions,
            List<LogReplay.DeferredKey> deferredKeys,
            EpochKind kind) {
        public EpochAcknowledgment withPlacementVersion(int version) {
            return new EpochAcknowledgment(
                    epoch,
                    version,
                    positions,
                    taskWatermarks,
                    summary,
                    cursorLags,
                    replayPositions,
                    deferredKeys,
                    kind);
        }

        public WorkerEpoch toWorkerEpoch() {
            return new WorkerEpoch(epoch, cursorLags);
        }
    }

    /** See {@link io.keylane.api.connector.ReaderAlignment}. */
    record AlignmentReport(boolean isFinished, @Nullable MergeProgress mergeProgress, boolean hasBacklog) {}

    /**
     * The heartbeat of a worker.
     *
     * @param attempt the attempt that the worker runs, or 0; the fields after it belong to this attempt
     * @param triggeredEpoch the highest epoch that its sources were told to close
     * @param acknowledgments all after the last completed checkpoint that it knows, in order
     * @param isTakeoverComplete whether it has fenced and finished its share of the earlier output streams
     * @param publishedEpoch the epoch through which its output is visible and its progress is stored; initially the
     *     parent's epoch
     * @param needsCheckpoint whether memory pressure has paused it until a checkpoint completes
     * @param waitReason what the oldest unacknowledged epoch waits for, for display
     * @param visibleEpoch the epoch through which its output is visible
     * @param connectorOutage what its sources or its destination cannot reach, also without an attempt; otherwise empty
     * @param isDraining whether the oldest unacknowledged epoch is triggered, but not yet staged
     * @param alignments by source
     * @param isCaughtUp whether it reads partitions, and has no backlog in any
     * @param outputFailure why it publishes nothing more, although its tasks continue; see {@link AttemptRole#DEFERRING_COMMAND}
     * @param backfillFailure why a task has suspended a source of a backfill, for display
     * @param writerOutage the failure after which it reopens a stream, for display; otherwise empty
     * @param committedEpoch its last epoch that it knows to be committed. A later acknowledgment waits for a Raft entry
     * @param reportNumber the highest of its directives
     */
    record WorkerReport(
            String jobName,
            long incarnation,
            WorkerPhase phase,
            int attempt,
            int placementVersion,
            long triggeredEpoch,
            List<EpochAcknowledgment> acknowledgments,
            boolean isTakeoverComplete,
            long publishedEpoch,
            boolean needsCheckpoint,
            String waitReason,
            @Nullable Failure failure,
            long visibleEpoch,
            StreamPosition stream,
            String connectorOutage,
            boolean isDraining,
            Map<String, AlignmentReport> alignments,
            boolean isCaughtUp,
            @Nullable Failure outputFailure,
            @Nullable Failure backfillFailure,
            String writerOutage,
            long committedEpoch,
            long reportNumber)
            implements ControlMessage {}

    /** Follows each report of a worker that runs a second lane. */
    record GuestReport(WorkerReport report) implements ControlMessage {}

    /** Sent to the leader each second, for display only. {@code latency} is null if no epoch was published in that second. */
    record WorkerStatistics(
            String jobName,
            List<GraphVertex> graph,
            Measurements measurements,
            List<KeyReport> keys,
            long maxEventTimeLeadMillis,
            Map<String, Double> stagingMillisByNode,
            @Nullable PhaseLatency latency)
            implements ControlMessage {}

    /**
     * When one epoch finished each step on a worker, in microseconds since the worker received its trigger.
     *
     * @param barrierEmittedMicros all its tasks have emitted the barrier
     * @param alignedMicros all have received the barriers of all workers
     * @param drainedMicros all have finished the epoch's work
     * @param durableMicros all segments have a quorum, and the worker sends its acknowledgment
     * @param completedMicros it has learned of the commit
     */
    record EpochTimes(
            long epoch,
            long barrierEmittedMicros,
            long alignedMicros,
            long drainedMicros,
            long durableMicros,
            long completedMicros,
            long visibleMicros) {}

    /** The epochs whose output has become visible since the worker's previous report. A lost one is not repeated. */
    record PhaseReport(String jobName, int attempt, List<EpochTimes> epochs) implements ControlMessage {}

    /** A worker of an attempt. Its index in the assignment is also the index of its output stream. */
    record AssignedWorker(NodeEndpoint endpoint, long incarnation, int[] tasks) {}

    /** A source partition at the attempt's parent checkpoint, and the task that reads it. */
    record AssignedPartition(SourcePosition position, int task) {}

    /** Who runs an attempt. */
    enum AttemptRole {
        WORKERS,
        /** A command that replays the exchange log, and opens no source. */
        COMMAND,
        /** Likewise, but after a fatal failure of its output it finishes the replay, and leaves all output to a later attempt. */
        DEFERRING_COMMAND
    }

    /**
     * The output that a new attempt must publish before its own. No checkpoint of an attempt completes before all its
     * workers have finished their takeover, so only the attempt of the parent checkpoint can have unpublished output, and those
     * in {@code deferredOutputs}.
     *
     * @param streamCount the highest worker count of any attempt so far; worker w fences the streams s with
     *     s % workerCount == w
     * @param outboxShards for each stream of the parent's attempt, the lowest shard of each of its tasks, in task order;
     *     empty if that attempt had no sink
     * @param publishedEpoch the epoch through which all output is known to be visible
     * @param streams for each stream of the parent's attempt; empty if unknown
     * @param discardedInstanceIds those of the cluster's last imports that were discarded, whose markers continue nothing
     * @param firstAttempt the streams may have progress of this attempt, which the parent's continues; or 0
     * @param deferredOutputs those that precede the parent's, oldest first. The attempt then has one worker.
     */
    record Takeover(
            int streamCount,
            List<int[]> outboxShards,
            long publishedEpoch,
            List<StreamPosition> streams,
            List<String> discardedInstanceIds,
            int firstAttempt,
            List<DeferredOutput> deferredOutputs,
            AttemptRole role) {
        public Takeover(int streamCount, List<int[]> outboxShards, long publishedEpoch, List<StreamPosition> streams) {
            this(streamCount, outboxShards, publishedEpoch, streams, List.of(), 0, List.of(), AttemptRole.WORKERS);
        }
    }

    /**
     * Starts an attempt. A worker that is not listed with its incarnation ends its tasks and stands by.
     *
     * @param keyGroupOwners the task of each key group; tasks are numbered from 0 and each owns at least one
     * @param keyGroupWatermarks the effective watermark of each key group at {@code parent}
     * @param sinkPartitionCounts by target; all tasks use the same, so a key changes its partition only between attempts
     * @param formerPartitionCounts by source, its counts before the additions that its readers may not have passed, ascending
     * @param alignments how the attempt reads those sources
     * @param isElastic whether each worker may commit its epochs without the others
     * @param parentVector null if the last checkpoint is aligned. Otherwise {@code parent} follows its highest epoch, and is not committed
     * @param replay null if no record waits in the exchange log
     * @param lanes null without local recovery
     */
    record Assignment(
            int jobId,
            String jobInstanceId,
            int attempt,
            CheckpointId parent,
            List<AssignedWorker> workers,
            int[] keyGroupOwners,
            long[] keyGroupWatermarks,
            List<AssignedPartition> partitions,
            StateCatalog catalog,
            Placement placement,
            Takeover takeover,
            EventTimeState eventTime,
            Map<String, Integer> sinkPartitionCounts,
            List<SkippedRecord> skippedRecords,
            Map<String, List<Integer>> formerPartitionCounts,
            Map<String, AlignmentPlan> alignments,
            boolean isElastic,
            @Nullable EpochVector parentVector,
            @Nullable LogReplay replay,
            @Nullable LaneTable lanes)
            implements ControlMessage {
        public boolean isContinuation() {
            return lanes != null && lanes.movedAcknowledgment() != null;
        }

        public boolean isGuest(int workerIndex) {
            return lanes != null && lanes.getLane(workerIndex).isGuest();
        }

        /** Returns the attempt that has started the tasks of one worker index. */
        public int getStartAttempt(int workerIndex) {
            return lanes == null ? attempt : lanes.getLane(workerIndex).startAttempt();
        }

        public AlignmentPlan getAlignment(String source) {
            return alignments.getOrDefault(source, AlignmentPlan.NONE);
        }

        /** Returns the committed checkpoint from which {@code shard} continues. */
        public CheckpointId getShardParent(int shard) {
            return parentVector == null
                    ? parent
                    : new CheckpointId(parent.attempt(), parentVector.getShardEpoch(shard));
        }

        /** Returns the checkpoint through which the takeover must publish one output stream. */
        public CheckpointId getStreamParent(int streamIndex) {
            return parentVector == null || streamIndex >= parentVector.workers().size()
                    ? parent
                    : new CheckpointId(parent.attempt(), parentVector.getWorkerEpoch(streamIndex));
        }

        /** Adds what the leader knows beyond the job's record. */
        public Assignment withLeaderState(List<String> discardedInstanceIds, AttemptRole role) {
            return withParent(
                    parent,
                    parentVector,
                    new Takeover(
                            takeover.streamCount,
                            takeover.outboxShards,
                            takeover.publishedEpoch,
                            takeover.streams,
                            discardedInstanceIds,
                            takeover.firstAttempt,
                            takeover.deferredOutputs,
                            role));
        }

        /** Returns this assignment as if {@code output} were that of its parent. It serves only that takeover. */
        public Assignment withParentOutput(DeferredOutput output) {
            return withParent(
                    output.parent(),
                    output.parentVector(),
                    new Takeover(
                            takeover.streamCount,
                            output.outboxShards(),
                            takeover.publishedEpoch,
                            output.streams(),
                            takeover.discardedInstanceIds,
                            output.firstAttempt(),
                            List.of(),
                            takeover.role));
        }

        private Assignment withParent(CheckpointId newParent, @Nullable EpochVector newVector, Takeover newTakeover) {
            return new Assignment(
                    jobId,
                    jobInstanceId,
                    attempt,
                    newParent,
                    workers,
                    keyGroupOwners,
                    keyGroupWatermarks,
                    partitions,
                    catalog,
                    placement,
                    newTakeover,
                    eventTime,
                    sinkPartitionCounts,
                    skippedRecords,
                    formerPartitionCounts,
                    alignments,
                    isElastic,
                    newVector,
                    replay,
                    lanes);
        }
    }

    /** Sent to a worker or storage node whose report has an older placement version. */
    record PlacementUpdate(int jobId, Placement placement) implements ControlMessage {}

    /**
     * The progress of an attempt. A worker ends its tasks if {@code attempt} is above its own.
     *
     * @param term the leader's Raft term; the sender with the highest term is the leader
     * @param triggeredEpoch sources close every epoch up to this one
     * @param completed the last completed checkpoint
     * @param isStopping whether sources pause, for the last checkpoint; taken from the directive with the highest term
     *     and sequence number
     * @param historyId as in a {@link StorageDirective}; attempts start again in each history
     * @param jobInstanceId empty if the job does not exist
     * @param alignedEpoch workers align their open epochs up to this one
     * @param workerLeads by worker, its committed epochs after {@code completed}; empty if the checkpoint is aligned
     * @param isReplaying whether records wait in the exchange log of an earlier attempt, so that sources must not run
     * @param keepsTasks whether the receiver continues its tasks of the previous attempt, once it has the assignment
     * @param holdsReplay whether the replay waits for the attempt's first commit
     * @param sourceWatermarks for each source with a boundary ahead, the highest watermark of a partition at {@code completed}
     * @param permitsSecondPass whether the first pass of the {@link LogReplay} is committed
     * @param resumedFlows those whose sources may run although {@code isReplaying}
     * @param permitsLaneCommits once true, the unaligned epochs that a lane stages in this attempt commit by their storage quorum.
     *     {@code completed} and {@code workerLeads} are then only the recorded part of the commits
     * @param schedule null while the leader triggers each epoch; taken from the same directive as {@code isStopping}
     * @param reportNumber a worker reports at once when this rises
     * @param appliedEpoch all receivers have committed the records that this worker has logged through this epoch
     */
    record WorkerDirective(
            long term,
            long sequenceNumber,
            int attempt,
            long triggeredEpoch,
            CheckpointId completed,
            boolean isStopping,
            long historyId,
            String jobInstanceId,
            long alignedEpoch,
            int[] workerLeads,
            boolean isReplaying,
            boolean keepsTasks,
            boolean holdsReplay,
            Map<String, Long> sourceWatermarks,
            boolean permitsSecondPass,
            int[] resumedFlows,
            boolean permitsLaneCommits,
            @Nullable LaneSchedule schedule,
            long reportNumber,
            long appliedEpoch)
            implements ControlMessage {
        public long getCommittedEpoch(int workerIndex) {
            return completed.epoch() + (workerLeads.length == 0 ? 0 : workerLeads[workerIndex]);
        }
    }

    /**
     * The state of one job on a storage node.
     *
     * @param highestAttempt the highest attempt that the node has seen
     * @param highestApplied the highest checkpoint that it has applied to any shard
     * @param laggingShards shards of its placement, as replica or learner, that cannot acknowledge new segments
     * @param missingShards those of them whose state at the last completed checkpoint the node does not have
     * @param leads null unless the node knows of a commit that only some shards have
     * @param awaitsFences whether it withholds an answer until a majority of the coordinators confirms a leader
     */
    record StorageJobReport(
            int jobId,
            int placementVersion,
            int highestAttempt,
            CheckpointId highestApplied,
            int[] laggingShards,
            int[] missingShards,
            List<ShardSize> largeShards,
            @Nullable KnownLeads leads,
            boolean awaitsFences) {}

    /** The size of a replica's runs. Nodes report it from {@code MIN_BYTES} on. */
    record ShardSize(int shard, long byteCount) {
        public static final long MIN_BYTES = 16 << 20;
    }

    /**
     * The heartbeat of a storage node.
     *
     * @param repairedBytes the bytes that this process has copied from peers
     * @param diskFailure why the node acknowledges nothing; empty while its disk works
     * @param maxShardCount the shards of all jobs for which the node has the memory, or 0 if it has no limit
     */
    record StorageReport(
            NodeEndpoint endpoint,
            String zone,
            long incarnation,
            List<StorageJobReport> jobs,
            long repairedBytes,
            String diskFailure,
            ScrubReport scrub,
            List<BackupMessage.BackupPosition> backups,
            DiskUsage diskUsage,
            int maxShardCount)
            implements ControlMessage {
        /** Returns the cluster history of the node's data, or 0. The backup with the job id 0 has it as its revision. */
        public long findHistoryId() {
            return backups.stream()
                    .filter(position -> position.jobId() == 0)
                    .mapToLong(BackupMessage.BackupPosition::revision)
                    .findFirst()
                    .orElse(0);
        }
    }

    /**
     * The scrub of one storage node, since its process started.
     *
     * @param lastPassEndMillis the wall-clock time at which it had last compared all its shards, or 0
     * @param remainingShardCount the shards that the current pass has yet to compare
     * @param repairedShardCount the node's own replicas that were damaged or divergent
     * @param divergentShards the shards of which no two replicas agree
     */
    record ScrubReport(
            long lastPassEndMillis,
            int remainingShardCount,
            long comparedShardCount,
            long repairedShardCount,
            List<String> divergentShards) {
        public static final ScrubReport EMPTY = new ScrubReport(0, 0, 0, 0, List.of());
    }

    /**
     * The committed state of one job.
     *
     * @param publishedEpoch outboxes up to this epoch may be deleted
     * @param pins checkpoints that must stay readable; a pin first appears together with its checkpoint's completion
     * @param expiryLimit at {@code completed}, correct replicas differ in no entry that is live at this watermark
     * @param shardLeads see {@link ShardCommits}
     * @param shardFences by shard, the lowest attempt that may stage; empty if that is {@code attempt} for all
     */
    record StorageJobDirective(
            int jobId,
            int attempt,
            CheckpointId completed,
            long publishedEpoch,
            List<CheckpointId> pins,
            long expiryLimit,
            int[] shardLeads,
            int[] shardFences) {
        public ShardCommits getCommits() {
            return new ShardCommits(completed, shardLeads);
        }
    }

    /**
     * Sent on each commit and in answer to each report. Pins come from the highest term and sequence number.
     *
     * @param historyId identifies the cluster's history, within which job ids are unique; 0 if the log has none yet
     */
    record StorageDirective(long term, long sequenceNumber, List<StorageJobDirective> jobs, long historyId)
            implements ControlMessage {}
}
