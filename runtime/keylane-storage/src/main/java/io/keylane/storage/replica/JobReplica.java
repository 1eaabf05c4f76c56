package io.keylane.storage.replica;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.RepairMessage.JobProgress;
import io.keylane.protocol.message.RepairMessage.OutboxRange;
import io.keylane.protocol.message.RepairMessage.SegmentBatch;
import io.keylane.protocol.message.StorageMessage.Segment;
import io.keylane.storage.log.LogEntry;
import io.keylane.storage.log.LogFile;
import io.keylane.storage.log.LogRecord;
import io.keylane.storage.log.SegmentLog;
import io.keylane.storage.replica.ShardReplica.State;
import io.keylane.storage.runtime.StorageContext;
import io.keylane.store.ShardPosition;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segment chains of one job's shards on this node. Segments from workers, from peers and from log replay all pass
 * through {@link #extendChain}, so all three reach the same decisions.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>A segment is logged only if it continues its shard's chain.
 *   <li>A segment is applied only if it is a committed checkpoint or an ancestor of one, and durable in the log.
 *   <li>What the node knew when it logged a segment is in the log before that segment.
 * </ul>
 *
 * <p>Thread ownership: the log loop during recovery, then the main loop.
 */
public final class JobReplica {
    private static final Logger LOGGER = LoggerFactory.getLogger(JobReplica.class);

    /** The deferred segments of one shard that go to the applier together, ahead of the other shards' live ones. */
    private static final int DEFERRED_BATCH_SEGMENT_COUNT = 64;

    private final StorageContext context;
    private final int jobId;
    private final KnownProgress progress = new KnownProgress();
    private final List<ShardReplica> shards = new ArrayList<>();
    private final BitSet suspectedShards = new BitSet();
    private final MissingCommits missingCommits = new MissingCommits();
    private final ShardFences fences = new ShardFences();
    private final ShardVerification verification;
    private final DisputeMarkers disputes;
    private final SegmentLog log;
    private final PinnedSnapshots pins;
    private final SegmentApplier applier;
    private final SegmentSpiller spiller;
    private BiConsumer<Segment, LogEntry> segmentListener = (segment, entry) -> {};
    private int placementVersion;
    private long generation;
    private long repairSequenceNumber;
    private long deferredSequenceNumber;

    private LogRecord.@Nullable JobState loggedState;

    /** Consumes the results of prefetching loads, which the compiler would otherwise remove. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    public JobReplica(StorageContext context, int jobId) {
        this.context = context;
        this.jobId = jobId;
        this.log = new SegmentLog(context, jobId, this::createState);
        this.verification = new ShardVerification(context.getEnvironment().createRandom());
        this.disputes = new DisputeMarkers(context, jobId);
        this.pins = new PinnedSnapshots(context, shards);
        this.applier = new SegmentApplier(context, log, pins, shards, this::markDamaged);
        this.spiller = new SegmentSpiller(context, this);
    }

    /** {@code listener} receives each segment with an outbox that {@link #appendSegments} logs. */
    public void setSegmentListener(BiConsumer<Segment, LogEntry> listener) {
        segmentListener = listener;
    }

    public int getJobId() {
        return jobId;
    }

    public KnownProgress getProgress() {
        return progress;
    }

    public ShardFences getFences() {
        return fences;
    }

    public ShardVerification getVerification() {
        return verification;
    }

    MissingCommits getMissingCommits() {
        return missingCommits;
    }

    /** The arguments are from a leader that was current after the disk was opened. */
    public void confirmFences(int attempt, int[] shardFences) {
        progress.raiseAttempt(attempt);
        fences.raiseFences(shardFences);
        fences.markConfirmed();
        verification.recordAttemptAtStart(attempt);
    }

    public SegmentLog getLog() {
        return log;
    }

    public PinnedSnapshots getPins() {
        return pins;
    }

    public SegmentApplier getApplier() {
        return applier;
    }

    SegmentSpiller getSpiller() {
        return spiller;
    }

    public List<ShardReplica> getShards() {
        return shards;
    }

    public @Nullable ShardReplica findShard(int index) {
        return index >= 0 && index < shards.size() ? shards.get(index) : null;
    }

    /** Returns a number that grows whenever the stored entries of any shard become invalid. */
    public long getGeneration() {
        return generation;
    }

    public boolean isServing(ShardReplica shard) {
        return shard.isServing(progress.getPublishedEpoch());
    }

    /** Returns whether further segments would only queue up. The condition ends without them. */
    public boolean isOverloaded() {
        return isBacklogAbove(context.getSettings().staging().backlogBytes());
    }

    /**
     * Repair uses half of the backlog, and leaves the rest to live segments. It may always have one page, or the live
     * segments of other shards could starve it.
     */
    public boolean canAcceptRepair() {
        return !isBacklogAbove(context.getSettings().staging().backlogBytes() / 2)
                || (log.getFailure().isEmpty() && !applier.hasBacklogThrough(repairSequenceNumber));
    }

    /** Notes that the log ends with a page from a peer. */
    public void recordRepairPage() {
        repairSequenceNumber = log.getLastSequenceNumber();
    }

    private boolean isBacklogAbove(long byteCount) {
        return !log.getFailure().isEmpty() || log.getPendingBytes() + applier.getQueuedBytes() > byteCount;
    }

    /** All shards have committed {@code commit}. */
    void learnCommonCommit(CheckpointId commit) {
        if (progress.isCommonCommit(commit)) {
            return;
        }
        boolean isNewAttempt = commit.attempt() > progress.getCommonCommit().attempt();
        addCommonCommit(commit);
        if (isNewAttempt) {
            discardEarlierAttempts();
        }
        applier.applySegments();
    }

    /** Discards nothing, as a replay requires: the node may have known of commits of single shards, which are not logged. */
    void addCommonCommit(CheckpointId commit) {
        if (!progress.isCommonCommit(commit)) {
            progress.addCommit(commit);
            prefetchShards(shards.size(), index -> index);
            shards.forEach(this::commitStagedSegments);
        }
    }

    /** Overlaps the cache misses that the visits of {@code count} shards would take one after another. */
    private void prefetchShards(int count, IntUnaryOperator shardIndexes) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            ShardReplica shard = findShard(shardIndexes.applyAsInt(index));
            sum += shard == null ? 0 : shard.prefetchChain();
        }
        prefetchSink = sum;
    }

    /** Such segments are aborted, or else part of a chain that two other replicas have acknowledged in the committed attempt. */
    void discardEarlierAttempts() {
        for (ShardReplica shard : shards) {
            if (shard.getTip().attempt() < progress.getCommonCommit().attempt()) {
                discardSegments(shard.staged);
            }
        }
    }

    /** The shard {@code index} has committed {@code commit}. */
    public void learnShardCommit(int index, CheckpointId commit) {
        ShardReplica shard = findShard(index);
        if (shard != null && !progress.isCommitted(shard, commit)) {
            addShardCommit(shard, commit);
            applier.applySegments();
        }
    }

    /** The shards of {@code segments} have committed {@code commit} by the quorum of their lane. */
    void learnLaneCommit(List<Segment> segments, CheckpointId commit, boolean awaitsRecords) {
        long nowNanos = context.getNanos();
        prefetchShards(segments.size(), index -> segments.get(index).shard());
        for (Segment segment : segments) {
            ShardReplica shard = findShard(segment.shard());
            if (shard != null) {
                shard.awaitsRecords = awaitsRecords;
                addLaneCommit(shard, commit, nowNanos);
            }
        }
        applier.applySegments();
    }

    /** Like {@link #learnShardCommit}, but the shard applies nothing while its writer makes it await records. */
    public void learnLaneCommit(int index, CheckpointId commit) {
        ShardReplica shard = findShard(index);
        if (shard != null) {
            addLaneCommit(shard, commit, context.getNanos());
            applier.applySegments();
        }
    }

    private void addLaneCommit(ShardReplica shard, CheckpointId commit, long nowNanos) {
        progress.raiseLaneCommit(commit);
        if (commit.isAfter(shard.laneCommit)) {
            shard.laneCommit = commit;
            shard.laneCommitNanos = nowNanos;
        }
        if (!shard.awaitsRecords && !progress.isCommitted(shard, commit)) {
            addShardCommit(shard, commit);
        }
    }

    void addShardCommit(ShardReplica shard, CheckpointId commit) {
        progress.raiseAttempt(commit.attempt());
        shard.lineage.raiseCommit(commit);
        // The lineage keeps only the highest commit, which may be of a later attempt.
        commitStagedSegments(shard, commit);
        missingCommits.checkShard(shard);
    }

    public void learnProgress(JobProgress learned) {
        learned.commits().forEach(this::learnCommonCommit);
        progress.raisePublishedEpoch(learned.publishedEpoch());
    }

    /** A segment proves that its attempt exists, and the first one of an attempt that its shard has committed the parent. */
    void learnLineage(SegmentBatch batch) {
        progress.raiseAttempt(batch.checkpoint().attempt());
        if (batch.parent().attempt() == batch.checkpoint().attempt()) {
            return;
        }
        for (Segment segment : batch.segments()) {
            ShardReplica shard = findShard(segment.shard());
            if (shard != null && segment.isIntact()) {
                shard.lineage.recordAttemptStart(batch.checkpoint().attempt(), batch.parent());
                addShardCommit(shard, batch.parent());
            }
        }
        applier.applySegments();
    }

    /** Logs those intact segments of {@code batch} that continue the chain of an owned shard, and returns them. */
    public List<Segment> appendSegments(SegmentBatch batch) {
        if (!verifyContent(batch.isPositionIntact())) {
            return List.of();
        }
        learnLineage(batch);
        prefetchShards(
                batch.segments().size(), index -> batch.segments().get(index).shard());
        List<Segment> segments = new ArrayList<>(batch.segments().size());
        for (Segment segment : batch.segments()) {
            ShardReplica shard = findShard(segment.shard());
            if (shard != null
                    && shard.isOwned()
                    && shard.isContinuedBy(batch.checkpoint(), batch.parent(), segment.partIndex())
                    && verifyContent(segment.isIntact())) {
                segments.add(segment);
            }
        }
        if (!segments.isEmpty()) {
            logState();
            LogEntry entry = log.appendRecord(new LogRecord.Segments(batch.withSegments(segments)));
            ShardPosition position = new ShardPosition(batch.checkpoint(), batch.watermark());
            for (Segment segment : segments) {
                extendChain(segment, batch.parent(), position, entry, true);
                if (segment.outbox().length > 0) {
                    segmentListener.accept(segment, entry);
                }
            }
            log.runWhenDurable(applier::applySegments);
        }
        return segments;
    }

    /** Returns {@code isIntact}, and reports received content that is not. The gap then causes another transfer. */
    public boolean verifyContent(boolean isIntact) {
        if (!isIntact) {
            context.getMetrics().corruptions.increment();
            LOGGER.warn("Refused a segment or outbox of job {} that does not have its writer's checksum", jobId);
        }
        return isIntact;
    }

    /** Stages a logged segment if it continues its shard's chain. */
    void extendChain(Segment segment, CheckpointId parent, ShardPosition position, LogEntry entry, boolean isCached) {
        ShardReplica shard = getOrCreateShard(segment.shard());
        List<LogEntry> earlierParts = shard.isContinuedBy(position.checkpoint(), parent, segment.partIndex())
                ? shard.addRecord(entry, parent)
                : null;
        if (earlierParts == null) {
            return;
        }
        shard.firstChainSequenceNumber = Math.min(
                shard.firstChainSequenceNumber,
                (earlierParts.isEmpty() ? entry : earlierParts.get(0)).getSequenceNumber());
        if (!parent.equals(shard.getTip())) {
            discardSegments(shard.staged);
        }
        byte[] entries = segment.entries();
        boolean isInMemory = entries.length == 0
                || (isCached
                        && earlierParts.isEmpty()
                        && !isDeferring(shard)
                        && applier.tryReserveMemory(entries.length));
        shard.staged.add(new StagedSegment(
                shard, parent, position, earlierParts, entry, entries.length, isInMemory ? entries : null));
        shard.getHistory().addSegment(position.checkpoint(), parent, earlierParts, entry, segment.outbox().length > 0);
        commitStagedSegments(shard);
    }

    /** Logs outboxes from a peer. Each range must be adjacent to the history of its shard. */
    public void appendOutboxes(List<OutboxRange> ranges) {
        LogEntry entry = log.appendRecord(new LogRecord.Outboxes(ranges));
        ranges.forEach(range -> shards.get(range.shard()).getHistory().prependOutboxes(range, entry));
    }

    /** Asks the scrub to compare the shard {@code index} next, because a peer has sent damaged or unverified data of it. */
    public void suspectShard(int index) {
        suspectedShards.set(index);
    }

    /** Notes that {@code shard} cannot be copied, because its other replicas differ. */
    public void markWithoutMajority(ShardReplica shard) {
        disputes.setMarked(shard.getIndex(), true);
    }

    /** A crash can leave the marker of a shard that has been repaired or removed. */
    public void clearObsoleteDisputes() {
        listShardsWithoutMajority().stream()
                .filter(shard -> !shard.isOwned() || isServing(shard))
                .forEach(shard -> disputes.setMarked(shard.getIndex(), false));
    }

    void recoverDisputes() throws IOException {
        disputes.readMarkers();
        disputes.listShards().forEach(this::getOrCreateShard);
    }

    public boolean isWithoutMajority(ShardReplica shard) {
        return disputes.isMarked(shard.getIndex());
    }

    public List<ShardReplica> listShardsWithoutMajority() {
        return disputes.listShards().mapToObj(shards::get).toList();
    }

    public List<ShardReplica> drainSuspectedShards() {
        List<ShardReplica> suspected =
                suspectedShards.stream().mapToObj(shards::get).toList();
        suspectedShards.clear();
        return suspected;
    }

    /** Has all of the shard's stored entries replaced. They stay on disk until a peer offers a snapshot. */
    public void markDamaged(ShardReplica shard) {
        if (shard.state != State.DAMAGED) {
            LOGGER.warn("Shard {} of job {} needs a snapshot at or after {}", shard.getIndex(), jobId, shard.committed);
            invalidateEntries(shard, State.DAMAGED);
        }
    }

    /**
     * Continues the shard's chain from {@code checkpoint}, whose snapshot is about to be copied. It must not be before
     * {@link ShardReplica#getMinSnapshotCheckpoint}. Earlier segments no longer hold the log.
     */
    public void beginImport(ShardReplica shard, CheckpointId checkpoint) {
        if (shard.spilled.isAfter(checkpoint)) {
            // The spill files are discarded, so the segments after checkpoint are fetched again.
            suspendLogging(shard);
        }
        invalidateEntries(shard, State.IMPORTING);
        discardSegmentsThrough(shard.deferred, checkpoint);
        if (shard.deferred.isEmpty()) {
            discardSegmentsThrough(shard.staged, checkpoint);
            shard.committed = checkpoint;
        }
        shard.durable = checkpoint;
        shard.getHistory().resetUnlessContained(shard.committed);
        if (!shard.getHistory().getTip().equals(shard.getTip())) {
            // The history has forgotten their outboxes.
            discardSegments(shard.staged);
        }
        commitStagedSegments(shard);
    }

    /** The store holds the snapshot of {@link #beginImport} durably. */
    public void finishImport(ShardReplica shard) {
        shard.applied = shard.durable;
        shard.isApplying = false;
        disputes.setMarked(shard.getIndex(), false);
        shard.state = State.LIVE;
        shard.isLoggingSuspended = false;
        shard.catchUpTarget = progress.getCommit(shard);
    }

    /** Releases the log and the spill files of an import. The shard will need another import for the missed changes. */
    void suspendLogging(ShardReplica shard) {
        shard.isLoggingSuspended = true;
        spiller.discardFiles(shard);
        discardSegments(shard.deferred);
        discardSegments(shard.staged);
        shard.committed = shard.durable;
        shard.getHistory().resetTo(shard.durable);
    }

    /** Precedes the deletion of {@code file}, so that no segment is completed whose first parts are gone. */
    void discardIncompleteSegments(LogFile file) {
        for (ShardReplica shard : shards) {
            if (shard.incompleteSegment != null && shard.incompleteSegment.hasPartIn(file)) {
                shard.incompleteSegment = null;
            }
        }
    }

    /** Returns true only if no segment of {@code entry} can ever commit. */
    boolean isAborted(LogEntry entry) {
        return Arrays.stream(entry.getShards())
                .allMatch(index -> shards.get(index).lineage.isAborted(entry.getCheckpoint(), progress));
    }

    /** Rewinds each chain that ends in an aborted attempt, so that no later segment continues a deleted one. */
    void discardAbortedSegments() {
        for (ShardReplica shard : shards) {
            while (!shard.staged.isEmpty() && shard.lineage.isAborted(shard.getTip(), progress)) {
                applier.releaseMemory(shard.staged.removeLast());
            }
            ShardHistory history = shard.getHistory();
            if (shard.lineage.isAborted(history.getTip(), progress)) {
                history.rewindTo(shard.lineage.getAttemptParent());
            }
        }
    }

    /** Returns whether {@code shard} is damaged, and a checkpoint after its segments has completed without this node. */
    boolean isSuperseded(ShardReplica shard) {
        return shard.state == State.DAMAGED && progress.getCommit(shard).isAfter(shard.getTip());
    }

    /** Keeps an import from continuing with segments whose records may be deleted. */
    void releaseSupersededShards() {
        for (ShardReplica shard : shards) {
            if (isSuperseded(shard)) {
                discardSegments(shard.staged);
            }
        }
    }

    /** Gives the applier the next spilled or deferred segments of each imported shard. Called periodically. */
    public void applyDeferredSegments() {
        spiller.applySpilledSegments();
        if (applier.hasBacklogThrough(deferredSequenceNumber)) {
            return;
        }
        for (ShardReplica shard : shards) {
            if (shard.state != State.LIVE || !shard.spillFiles.isEmpty()) {
                continue;
            }
            for (int count = 0; count < DEFERRED_BATCH_SEGMENT_COUNT && !shard.deferred.isEmpty(); count++) {
                StagedSegment segment = shard.deferred.removeFirst();
                deferredSequenceNumber = segment.logEntry().getSequenceNumber();
                applier.enqueueSegment(segment);
            }
        }
        applier.applySegments();
    }

    void deleteShards(List<ShardReplica> deletedShards) {
        for (ShardReplica shard : deletedShards) {
            invalidateEntries(shard, State.LIVE);
            disputes.setMarked(shard.getIndex(), false);
            discardSegments(shard.deferred);
            shard.incompleteSegment = null;
            discardSegments(shard.staged);
            setStoredPosition(shard, CheckpointId.INITIAL);
            shard.getHistory().resetTo(CheckpointId.INITIAL);
        }
        List<Long> storeShards =
                deletedShards.stream().map(ShardReplica::getStoreShard).toList();
        context.runTask(context.getApplyLoop(), () -> context.getStore().deleteShards(storeShards));
    }

    void setStoredPosition(ShardReplica shard, CheckpointId checkpoint) {
        shard.committed = checkpoint;
        shard.applied = checkpoint;
        shard.durable = checkpoint;
    }

    ShardReplica getOrCreateShard(int index) {
        while (shards.size() <= index) {
            shards.add(new ShardReplica(jobId, shards.size()));
        }
        return shards.get(index);
    }

    public int getPlacementVersion() {
        return placementVersion;
    }

    void raisePlacementVersion(int version) {
        placementVersion = Math.max(placementVersion, version);
    }

    /** Starts a log file with the job's state, and returns the number of the one before it. */
    long startLogFile() {
        long lastNumber = log.closeLastFile();
        loggedState = null;
        logState();
        return lastNumber;
    }

    /** Logs the job's state if it has changed. */
    void logState() {
        LogRecord.JobState state = createState();
        if (!state.equals(loggedState)) {
            loggedState = state;
            log.appendRecord(state);
        }
    }

    private LogRecord.JobState createState() {
        return new LogRecord.JobState(progress.getHighestAttempt(), placementVersion, progress.toMessage());
    }

    private void invalidateEntries(ShardReplica shard, State newState) {
        shard.state = newState;
        shard.isLoggingSuspended = false;
        shard.generation = ++generation;
        shard.lastAppliedKind = null;
        verification.recordLoss(shard, progress.getHighestAttempt());
        spiller.discardFiles(shard);
    }

    private void commitStagedSegments(ShardReplica shard) {
        commitStagedSegments(shard, shard.lineage.getCommit());
    }

    private void commitStagedSegments(ShardReplica shard, CheckpointId shardCommit) {
        while (shard.state != State.DAMAGED && !shard.staged.isEmpty()) {
            CheckpointId checkpoint = shard.staged.getFirst().position().checkpoint();
            if (!progress.isCommonCommit(checkpoint) && !shardCommit.coversCheckpoint(checkpoint)) {
                return;
            }
            StagedSegment segment = shard.staged.removeFirst();
            shard.committed = checkpoint;
            if (isDeferring(shard)) {
                shard.deferred.add(segment);
            } else {
                applier.enqueueSegment(segment);
            }
        }
    }

    private static boolean isDeferring(ShardReplica shard) {
        return shard.state == State.IMPORTING || !shard.deferred.isEmpty() || !shard.spillFiles.isEmpty();
    }

    /** Keeps the segments from the child of {@code checkpoint} on, or none if there is no such child. */
    private void discardSegmentsThrough(ArrayDeque<StagedSegment> segments, CheckpointId checkpoint) {
        while (!segments.isEmpty() && !segments.getFirst().parent().equals(checkpoint)) {
            applier.releaseMemory(segments.removeFirst());
        }
    }

    private void discardSegments(ArrayDeque<StagedSegment> segments) {
        segments.forEach(applier::releaseMemory);
        segments.clear();
    }
}
