package io.keylane.coordinator.state;

import io.keylane.api.function.Timer;
import io.keylane.coordinator.state.Change.CompleteCheckpoint;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.DeferredOutput;
import io.keylane.protocol.EpochSummary;
import io.keylane.protocol.EpochVector;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.JobWatermarks;
import io.keylane.protocol.LogReplay;
import io.keylane.protocol.RecordCount;
import io.keylane.protocol.ShardCommits;
import io.keylane.protocol.SkippedRecord;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StreamPosition;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The last completed checkpoint, with all that a new attempt needs to continue from it.
 *
 * @param positions every partition of a checkpoint or the current attempt, including those of removed sources
 * @param placementVersion the lowest placement version under which its segments had a quorum; it never decreases
 * @param outboxShards the outbox shards of each worker of the checkpoint's attempt
 * @param publishedEpoch the epoch through which all output is known to be visible
 * @param finalEpoch the first completed epoch at which all input had ended and all timers had fired, or 0
 * @param eventTime null if the first release wrote the checkpoint; see {@link #getEventTime}
 * @param earlierRecordCounts those of the attempts before the checkpoint's
 * @param attemptRecordCounts those of the checkpoint's attempt
 * @param streams the output stream of each worker of the checkpoint's attempt; empty if unknown
 * @param earlierOutputEpoch the last epoch with output that {@code streams} no longer shows, or 0
 * @param vector null if the checkpoint is aligned; otherwise {@code checkpoint} has its lowest epoch
 * @param epochOffset what the history adds to an epoch: the partial checkpoints so far, minus the epochs of paddings and replays
 * @param replay null unless {@code checkpoint} is a step of this replay
 * @param firstAttempt the attempt that the checkpoint's continues, or 0
 * @param graphFingerprint that of the checkpoint's attempt; empty if it had no workers, or ran before release 0.5.0
 * @param deferredOutputs those that a takeover must publish before the output of the checkpoint's attempt, oldest first
 */
public record RecoveryPoint(
        CheckpointId checkpoint,
        List<SourcePosition> positions,
        long[] keyGroupWatermarks,
        int placementVersion,
        List<int[]> outboxShards,
        long publishedEpoch,
        long finalEpoch,
        @Nullable EventTimeState eventTime,
        List<RecordCount> earlierRecordCounts,
        List<RecordCount> attemptRecordCounts,
        List<StreamPosition> streams,
        long earlierOutputEpoch,
        @Nullable EpochVector vector,
        long epochOffset,
        @Nullable LogReplay replay,
        int firstAttempt,
        String graphFingerprint,
        List<DeferredOutput> deferredOutputs) {

    private record PartitionKey(String source, int partition) {}

    static RecoveryPoint createInitial(int keyGroupCount) {
        return new RecoveryPoint(
                CheckpointId.INITIAL,
                List.of(),
                createLowestWatermarks(keyGroupCount),
                0,
                List.of(),
                0,
                0,
                EventTimeState.INITIAL,
                List.of(),
                List.of(),
                List.of(),
                0,
                null,
                0,
                null,
                0,
                "",
                List.of());
    }

    /** Returns whether this is a checkpoint whose stored state has all effects of the input up to {@code positions}. */
    public boolean isAligned() {
        return vector == null && replay == null;
    }

    /** Returns the logged records that a new attempt would have to apply, or null. */
    public @Nullable LogReplay findPendingReplay() {
        if (vector != null) {
            return LogReplay.createInitial(checkpoint.attempt(), vector);
        }
        return replay == null || replay.isFinished() ? null : replay;
    }

    /** Returns the unaligned checkpoint whose log is still needed, or null. */
    public @Nullable EpochVector findLoggedVector() {
        return replay == null || replay.isFinished() ? vector : replay.vector();
    }

    /** Returns the committed epoch of one worker of the checkpoint's attempt. */
    public long getWorkerEpoch(int workerIndex) {
        return vector == null ? checkpoint.epoch() : vector.getWorkerEpoch(workerIndex);
    }

    public CheckpointId getHighestCommit() {
        return vector == null ? checkpoint : new CheckpointId(checkpoint.attempt(), vector.getHighestEpoch());
    }

    /** Returns what the first epoch of a new attempt follows. After an unaligned checkpoint, it pads all shards up to this epoch. */
    public CheckpointId getAttemptParent() {
        return vector == null ? checkpoint : new CheckpointId(checkpoint.attempt(), vector.getHighestEpoch() + 1);
    }

    /** Returns the epoch through which storage may delete outboxes, which also hold the exchange log. */
    public long getDeletableEpoch() {
        EpochVector logged = findLoggedVector();
        return logged == null ? publishedEpoch : Math.min(publishedEpoch, logged.getLowestCursor());
    }

    public int[] computeWorkerLeads() {
        return vector == null
                ? new int[0]
                : computeLeads(IntStream.range(0, vector.workers().size()));
    }

    public int[] computeShardLeads() {
        return vector == null ? new int[0] : computeLeads(Arrays.stream(vector.keyGroupWorkers()));
    }

    public ShardCommits computeShardCommits() {
        return new ShardCommits(checkpoint, computeShardLeads());
    }

    private int[] computeLeads(IntStream workerIndexes) {
        return workerIndexes
                .map(index -> Math.toIntExact(getWorkerEpoch(index) - checkpoint.epoch()))
                .toArray();
    }

    /** Returns the last completed epoch that may have output, or 0. */
    public long getLastOutputEpoch() {
        return listOutputEpochs().reduce(earlierOutputEpoch, Math::max);
    }

    /**
     * Returns, for each stream, its last completed epoch that may have output after {@code knownPublishedEpoch}, or 0.
     * The list is empty if no stream has one.
     */
    public List<Long> listPendingOutputEpochs(long knownPublishedEpoch) {
        return listOutputEpochs().anyMatch(epoch -> epoch > knownPublishedEpoch)
                ? listOutputEpochs()
                        .mapToObj(epoch -> epoch > knownPublishedEpoch ? epoch : 0)
                        .toList()
                : List.of();
    }

    private LongStream listOutputEpochs() {
        List<DeferredOutput> outputs = listOutputs();
        return IntStream.range(
                        0,
                        outputs.stream()
                                .mapToInt(DeferredOutput::countStreams)
                                .max()
                                .orElseThrow())
                .mapToLong(index -> outputs.stream()
                        .mapToLong(output -> output.getLastOutputEpoch(index))
                        .max()
                        .orElseThrow());
    }

    /** Returns all that the next attempt must take over. */
    private List<DeferredOutput> listOutputs() {
        var own = new DeferredOutput(getAttemptParent(), vector, outboxShards, streams, firstAttempt);
        return Stream.concat(deferredOutputs.stream(), Stream.of(own)).toList();
    }

    /**
     * Returns whether {@code attempt} may defer output. That binds the job to its version, and a destination may refuse it only
     * because that version has other destinations than the checkpoint's.
     */
    public boolean permitsDeferral(Attempt attempt) {
        return attempt.hasSink() && (graphFingerprint.isEmpty() || graphFingerprint.equals(attempt.graphFingerprint()));
    }

    public EventTimeState getEventTime() {
        return EventTimeState.resolveState(eventTime, keyGroupWatermarks);
    }

    /** Returns the highest watermark at which the state of {@code operator} is expired in any key group. */
    public long computeMaxExpiryWatermark(String operator) {
        return getWatermarks().computeMaxExpiryWatermark(operator);
    }

    public JobWatermarks getWatermarks() {
        return new JobWatermarks(positions, keyGroupWatermarks, getEventTime());
    }

    /** Returns the counts since the job was created or imported. */
    public List<RecordCount> getRecordCounts() {
        return RecordCount.addCounts(earlierRecordCounts, attemptRecordCounts);
    }

    /** Returns whether there are logged records, or output that is not known to be published. An edit must follow both. */
    public boolean hasPendingWork() {
        return !isAligned() || !listPendingOutputEpochs(publishedEpoch).isEmpty();
    }

    /** Returns whether the input is bounded, and all its output is visible. */
    public boolean isFinished() {
        return finalEpoch > 0 && publishedEpoch >= finalEpoch;
    }

    /** Returns the recovery point at {@code completion}, a checkpoint of {@code attempt}. */
    RecoveryPoint advanceTo(CompleteCheckpoint completion, Attempt attempt, long newEpochOffset) {
        long[] watermarks = new long[keyGroupWatermarks.length];
        Arrays.setAll(
                watermarks,
                keyGroup -> Math.max(
                        keyGroupWatermarks[keyGroup], completion.taskWatermarks()[attempt.keyGroupOwners()[keyGroup]]));
        EpochSummary summary = completion.summary();
        return new RecoveryPoint(
                completion.checkpoint(),
                mergePositions(completion.positions()),
                watermarks,
                completion.placementVersion(),
                checkpoint.attempt() == attempt.number() ? outboxShards : attempt.getOutboxShards(),
                Math.max(publishedEpoch, completion.publishedEpoch()),
                findFinalEpoch(completion),
                summary == null ? null : getEventTime().advanceTo(summary, attempt.keyGroupOwners(), watermarks),
                checkpoint.attempt() == attempt.number() || attempt.isContinuation()
                        ? earlierRecordCounts
                        : getRecordCounts(),
                summary == null ? List.of() : summary.recordCounts(),
                completion.streams(),
                getLastOutputEpoch(),
                completion.workerEpochs().isEmpty() ? null : attempt.createVector(completion.workerEpochs()),
                newEpochOffset,
                completion.isReplayStep()
                        ? Objects.requireNonNull(findPendingReplay())
                                .withProgress(completion.replayPositions(), completion.deferredKeys())
                        : null,
                attempt.lanes() == null ? 0 : attempt.lanes().firstAttempt(),
                attempt.graphFingerprint(),
                completion.defersTakeover() ? deferOutput(attempt) : List.of());
    }

    private List<DeferredOutput> deferOutput(Attempt attempt) {
        return checkpoint.attempt() == attempt.number() ? deferredOutputs : listOutputs();
    }

    /** Returns the recovery point at an editor's commit. */
    RecoveryPoint advanceTo(Change.CommitEdit commit, StateCatalog catalog) {
        var committed = new RecoveryPoint(
                commit.checkpoint(),
                positions,
                keyGroupWatermarks,
                commit.placementVersion(),
                List.of(),
                commit.checkpoint().epoch(),
                finalEpoch,
                eventTime,
                earlierRecordCounts,
                attemptRecordCounts,
                List.of(),
                getLastOutputEpoch(),
                null,
                epochOffset,
                replay,
                0,
                "",
                List.of());
        return commit.maxWatermark() == null
                ? committed
                : committed.withLoweredWatermarks(commit.maxWatermark(), catalog);
    }

    RecoveryPoint withImportedInput(Change.FinishImport finish) {
        return new RecoveryPoint(
                checkpoint,
                finish.positions(),
                finish.keyGroupWatermarks(),
                placementVersion,
                List.of(),
                checkpoint.epoch(),
                0,
                EventTimeState.resolveImportedState(finish.eventTime(), finish.keyGroupWatermarks()),
                List.of(),
                List.of(),
                List.of(),
                0,
                null,
                0,
                null,
                0,
                "",
                List.of());
    }

    /** Once no record is only logged, none can be skipped. So savepoints, exports and edits need not know of deferred watermarks. */
    RecoveryPoint applyDeferredWatermarks(List<SkippedRecord> skippedRecords) {
        if (findLoggedVector() != null
                || positions.stream()
                        .allMatch(position -> position.deferredWatermarks().isEmpty())) {
            return this;
        }
        return withWatermarks(
                positions.stream()
                        .map(position -> position.applyDeferredWatermarks(skippedRecords))
                        .toList(),
                keyGroupWatermarks,
                eventTime);
    }

    RecoveryPoint withoutSources(List<String> sources) {
        return withWatermarks(
                positions.stream()
                        .filter(position -> !sources.contains(position.source()))
                        .toList(),
                keyGroupWatermarks,
                eventTime);
    }

    /** Marks the positions of each source that {@code attempt} does not read. */
    RecoveryPoint withRemovalsOf(Attempt attempt) {
        Set<String> readSources = attempt.partitions().stream()
                .map(assigned -> assigned.position().source())
                .collect(Collectors.toSet());
        return withWatermarks(
                positions.stream()
                        .map(position -> position.withRemoval(!readSources.contains(position.source())))
                        .toList(),
                keyGroupWatermarks,
                eventTime);
    }

    RecoveryPoint withPositions(List<SourcePosition> newPositions) {
        return new RecoveryPoint(
                checkpoint,
                mergePositions(newPositions),
                keyGroupWatermarks,
                placementVersion,
                outboxShards,
                publishedEpoch,
                newPositions.stream().allMatch(SourcePosition::hasEnded) ? finalEpoch : 0,
                eventTime,
                earlierRecordCounts,
                attemptRecordCounts,
                streams,
                earlierOutputEpoch,
                vector,
                epochOffset,
                replay,
                firstAttempt,
                graphFingerprint,
                deferredOutputs);
    }

    RecoveryPoint withAllOutputPublished(List<StreamPosition> finalStreams) {
        return new RecoveryPoint(
                checkpoint,
                positions,
                keyGroupWatermarks,
                placementVersion,
                outboxShards,
                checkpoint.epoch(),
                finalEpoch,
                eventTime,
                earlierRecordCounts,
                attemptRecordCounts,
                finalStreams,
                getLastOutputEpoch(),
                vector,
                epochOffset,
                replay,
                firstAttempt,
                graphFingerprint,
                deferredOutputs);
    }

    /** Returns this point with the lowest watermark for all operators except {@code keptOperators}. */
    RecoveryPoint withRestartedWatermarks(List<String> keptOperators) {
        return withWatermarks(
                positions,
                createLowestWatermarks(keyGroupWatermarks.length),
                getEventTime().keepWatermarks(keptOperators, keyGroupWatermarks));
    }

    /** Stores the watermarks from which {@code removedOperators} continue if they are declared again. */
    RecoveryPoint withSuspendedOperators(List<String> removedOperators) {
        return removedOperators.isEmpty()
                ? this
                : withWatermarks(
                        positions,
                        keyGroupWatermarks,
                        getEventTime().recordRemovals(removedOperators, keyGroupWatermarks));
    }

    private RecoveryPoint withLoweredWatermarks(long maxWatermark, StateCatalog catalog) {
        JobWatermarks lowered = getWatermarks().lowerWatermarks(maxWatermark, catalog);
        return withWatermarks(lowered.positions(), lowered.keyGroupWatermarks(), lowered.eventTime());
    }

    private RecoveryPoint withWatermarks(
            List<SourcePosition> newPositions, long[] newWatermarks, @Nullable EventTimeState newEventTime) {
        return new RecoveryPoint(
                checkpoint,
                newPositions,
                newWatermarks,
                placementVersion,
                outboxShards,
                publishedEpoch,
                finalEpoch,
                newEventTime,
                earlierRecordCounts,
                attemptRecordCounts,
                streams,
                earlierOutputEpoch,
                vector,
                epochOffset,
                replay,
                firstAttempt,
                graphFingerprint,
                deferredOutputs);
    }

    private static long[] createLowestWatermarks(int keyGroupCount) {
        long[] watermarks = new long[keyGroupCount];
        Arrays.fill(watermarks, Long.MIN_VALUE);
        return watermarks;
    }

    private long findFinalEpoch(CompleteCheckpoint completion) {
        boolean isFinal = finalEpoch == 0
                && completion.workerEpochs().isEmpty()
                && !completion.isReplayStep()
                && completion.positions().stream().allMatch(SourcePosition::hasEnded)
                && Arrays.stream(completion.taskWatermarks())
                        .allMatch(watermark -> watermark == Timer.END_OF_INPUT_MILLIS);
        return isFinal ? completion.checkpoint().epoch() : finalEpoch;
    }

    /** A checkpoint omits the identities, which may be as long as a file's path. */
    private List<SourcePosition> mergePositions(List<SourcePosition> newPositions) {
        Map<PartitionKey, SourcePosition> merged = new LinkedHashMap<>();
        for (List<SourcePosition> list : List.of(positions, newPositions)) {
            list.forEach(position -> merged.merge(
                    new PartitionKey(position.source(), position.partition()),
                    position,
                    (stored, next) -> next.identity().isEmpty() ? next.withIdentity(stored.identity()) : next));
        }
        return List.copyOf(merged.values());
    }
}
