package io.keylane.storage.replica;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EpochKind;
import io.keylane.protocol.message.RepairMessage.PartPosition;
import io.keylane.storage.log.LogEntry;
import io.keylane.storage.log.SpillFile;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The chain of one shard on this node: {@code durable <= applied <= committed <= tip}.
 *
 * <p>The staged segments lead from {@code committed} to the tip and belong to one attempt, because the first segment of
 * an attempt commits its parent. Only {@link JobReplica} and its parts change a shard, on the main loop.
 */
public final class ShardReplica {
    public enum State {
        /** The store holds the shard at {@code applied}. An empty shard is live at the initial checkpoint. */
        LIVE,
        /** The stored entries are unusable. Only a snapshot at or after {@code committed} may replace them. */
        DAMAGED,
        /** A snapshot at {@code durable} is being copied. The chain continues from there, but nothing is applied. */
        IMPORTING
    }

    /** How a segment relates to the chain. */
    public enum Link {
        NEXT,
        DUPLICATE,
        /** An ancestor is missing. */
        GAP,
        /** The chain has reached a later attempt. */
        OBSOLETE
    }

    private final int index;
    private final long storeShard;
    private final ShardHistory history = new ShardHistory();

    final ShardLineage lineage = new ShardLineage();
    final ArrayDeque<StagedSegment> staged = new ArrayDeque<>(4);

    /** The committed segments that were logged during an import, until the applier gets them. */
    final ArrayDeque<StagedSegment> deferred = new ArrayDeque<>(0);

    /** The segments before {@code deferred} that {@link SegmentSpiller} has taken out of the log, oldest first. */
    final ArrayDeque<SpillFile> spillFiles = new ArrayDeque<>(0);

    /** The checkpoint of the last spilled segment. */
    CheckpointId spilled = CheckpointId.INITIAL;

    @Nullable
    IncompleteSegment incompleteSegment;

    /** The first log record that the chain has accepted since the log was opened. Earlier ones are flushed, or beyond a gap. */
    long firstChainSequenceNumber = Long.MAX_VALUE;

    /** Set for an import whose segments the disk cannot hold. */
    boolean isLoggingSuspended;

    /** Set by the apply loop during a segment. It stays set after a failure, until the entries are replaced. */
    volatile boolean isApplying;

    State state = State.LIVE;
    CheckpointId committed = CheckpointId.INITIAL;
    CheckpointId applied = CheckpointId.INITIAL;
    CheckpointId durable = CheckpointId.INITIAL;
    List<String> peers = List.of();
    List<String> replicas = List.of();
    long generation;

    /** The highest epoch that a directive has named for this shard beyond the job's common commit. */
    long directiveEpoch = -1;

    /** That of the last segment that the applier has taken; null after a start or an import. */
    @Nullable
    EpochKind lastAppliedKind;

    /** The highest commit that the writer of the shard's lane has announced, and when it did. */
    CheckpointId laneCommit = CheckpointId.INITIAL;

    long laneCommitNanos;

    /** Whether {@code laneCommit} commits no staged segment, because lookups read recorded checkpoints. */
    boolean awaitsRecords;

    /** The highest attempt that existed when the shard last lost segments; see {@link ShardVerification}. */
    int lastLossAttempt;

    /** The attempt that has since staged an epoch with the node's token, or 0. */
    int tokenAttempt;

    /** The other replicas have reported runs, or log records that they keep, through this epoch. */
    long peerDurableEpoch;

    /** What the shard must reach before it answers; null until the placement and a directive have arrived. */
    @Nullable
    CheckpointId catchUpTarget;

    ShardReplica(int jobId, int index) {
        this.index = index;
        this.storeShard = toStoreShard(jobId, index);
    }

    public static long toStoreShard(int jobId, int index) {
        return (long) jobId << Integer.SIZE | index;
    }

    public static int getJobId(long storeShard) {
        return (int) (storeShard >>> Integer.SIZE);
    }

    public static int getIndex(long storeShard) {
        return (int) storeShard;
    }

    public int getIndex() {
        return index;
    }

    /** Returns the shard's number in the store, which all jobs share. */
    public long getStoreShard() {
        return storeShard;
    }

    public ShardHistory getHistory() {
        return history;
    }

    public State getState() {
        return state;
    }

    public CheckpointId getCommitted() {
        return committed;
    }

    /** Returns the end of the chain's committed part, which is after {@link #getCommitted} while the shard awaits records. */
    public CheckpointId getLaneCommitted() {
        CheckpointId tip = getTip();
        if (tip.attempt() != laneCommit.attempt() || !laneCommit.isAfter(committed)) {
            return committed;
        }
        return tip.isAfter(laneCommit) ? laneCommit : tip;
    }

    /** Returns whether the store may hold a part of a segment. Any thread may call this. */
    public boolean isApplying() {
        return isApplying;
    }

    public CheckpointId getApplied() {
        return applied;
    }

    /** For an importing shard, this is the checkpoint of the snapshot. */
    public CheckpointId getDurable() {
        return durable;
    }

    /** Returns the checkpoint after which the shard needs its segments in the log. */
    CheckpointId getLogFloor() {
        return hasUnflushedSpill() ? spilled : durable;
    }

    /** Returns whether a restart would leave a gap in the chain, because it discards the spill files. */
    public boolean hasUnflushedSpill() {
        return spilled.isAfter(durable);
    }

    public CheckpointId getTip() {
        return staged.isEmpty() ? committed : staged.getLast().position().checkpoint();
    }

    /** Returns whether the staged segments that a lane may commit have more than {@code maxBytes} of entries. */
    public boolean exceedsStagedLaneBytes(long maxBytes) {
        long byteCount = 0;
        for (StagedSegment segment : staged) {
            byteCount += segment.getKind() == EpochKind.JOB_WIDE ? 0 : segment.entryBytes();
            if (byteCount > maxBytes) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether {@code condition} accepts the entries of a staged segment, or those of one are not in memory. */
    public boolean mayHaveStagedEntries(Predicate<byte[]> condition) {
        return staged.stream()
                .anyMatch(segment -> segment.entries() == null
                        ? segment.entryBytes() > 0 || !segment.earlierParts().isEmpty()
                        : condition.test(segment.entries()));
    }

    /** Returns the other replicas and the learner; empty unless the placement gives the shard to this node. */
    public List<String> getPeers() {
        return peers;
    }

    /** Returns the three replicas without the learner, whether or not this node is one of them. */
    public List<String> getReplicas() {
        return replicas;
    }

    public void setPeerDurableEpoch(long epoch) {
        peerDurableEpoch = epoch;
    }

    public boolean isOwned() {
        return !peers.isEmpty();
    }

    /** Returns the job's generation at which the stored entries last became invalid. */
    public long getGeneration() {
        return generation;
    }

    /** Loads what a segment's staging and commit use into the CPU cache. The caller must consume the result. */
    long prefetchChain() {
        StagedSegment oldest = staged.peekFirst();
        return (oldest == null ? 0 : oldest.entryBytes())
                + generation
                + peers.size()
                + deferred.size()
                + spillFiles.size()
                + lineage.getCommit().epoch()
                + history.prefetchOutboxes();
    }

    public boolean acceptsSegments() {
        return state != State.DAMAGED && !isLoggingSuspended;
    }

    /** Returns the lowest checkpoint at which a snapshot may replace the shard. */
    public CheckpointId getMinSnapshotCheckpoint() {
        return switch (state) {
            case LIVE -> new CheckpointId(committed.attempt(), committed.epoch() + 1);
            case DAMAGED -> committed;
            case IMPORTING -> durable;
        };
    }

    public Link findLink(CheckpointId checkpoint, CheckpointId parent) {
        if (!acceptsSegments()) {
            return Link.GAP;
        }
        CheckpointId tip = getTip();
        if (!checkpoint.isAfter(tip)) {
            return checkpoint.attempt() == tip.attempt() ? Link.DUPLICATE : Link.OBSOLETE;
        }
        return parent.equals(tip) || parent.equals(committed) ? Link.NEXT : Link.GAP;
    }

    /** Returns the logged parts of a segment that would continue the chain. */
    public PartPosition getPartPosition() {
        IncompleteSegment segment = incompleteSegment;
        return segment != null && findLink(segment.checkpoint, segment.parent) == Link.NEXT
                ? segment.getPosition()
                : PartPosition.NONE;
    }

    /** Returns whether that segment, or its part {@code partIndex}, is what the chain needs next. */
    boolean isContinuedBy(CheckpointId checkpoint, CheckpointId parent, int partIndex) {
        return findLink(checkpoint, parent) == Link.NEXT && getPartPosition().isContinuedBy(checkpoint, partIndex);
    }

    /**
     * Adds a logged record of this shard. If that completes a segment, it returns the records of the earlier parts, of which
     * most segments have none. Otherwise it returns null.
     */
    @Nullable
    List<LogEntry> addRecord(LogEntry entry, CheckpointId parent) {
        if (entry.getPartIndex() == 0) {
            incompleteSegment = entry.hasMoreParts() ? new IncompleteSegment(entry.getCheckpoint(), parent) : null;
            if (incompleteSegment == null) {
                return List.of();
            }
        }
        IncompleteSegment segment = incompleteSegment;
        if (segment == null
                || !segment.getPosition().equals(new PartPosition(entry.getCheckpoint(), entry.getPartIndex()))) {
            return null;
        } else if (entry.hasMoreParts()) {
            segment.parts.add(entry);
            return null;
        }
        incompleteSegment = null;
        return segment.parts;
    }

    /** Returns whether the shard has caught up, unpublished outboxes included, and so may acknowledge and answer. */
    public boolean isServing(long publishedEpoch) {
        return state == State.LIVE
                && deferred.isEmpty()
                && !hasUnflushedSpill()
                && catchUpTarget != null
                && !catchUpTarget.isAfter(committed)
                && history.getOutboxFloorEpoch() <= publishedEpoch;
    }

    public boolean isReadable(CheckpointId floor, long publishedEpoch) {
        return isServing(publishedEpoch)
                && !floor.isAfter(applied)
                && catchUpTarget != null
                && !catchUpTarget.isAfter(applied);
    }

    /** Returns whether the shard lacks {@code overdue}, or a commit that it needs in order to catch up. */
    boolean isBehind(CheckpointId overdue) {
        return overdue.isAfter(committed) || (catchUpTarget != null && catchUpTarget.isAfter(committed));
    }
}
