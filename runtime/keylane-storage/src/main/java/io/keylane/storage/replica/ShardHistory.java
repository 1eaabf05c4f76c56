package io.keylane.storage.replica;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.RepairMessage.OutboxRange;
import io.keylane.protocol.message.StorageMessage.Outbox;
import io.keylane.storage.log.LogEntry;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The part of one shard's chain that the log provably holds: each segment after {@code segmentFloorEpoch} and each
 * outbox after {@code outboxFloorEpoch}, up to {@code tip}. A segment that does not continue the chain raises both.
 *
 * <p>A repair copies outboxes from the newest part to the oldest, so the history may also have the last parts of the outbox of
 * {@code outboxFloorEpoch}.
 */
public final class ShardHistory {
    /** A non-empty outbox, or one part of the segment that has it. */
    public record OutboxLocation(long epoch, int partIndex, LogEntry entry) {}

    private final ArrayDeque<OutboxLocation> outboxes = new ArrayDeque<>(1);
    private CheckpointId tip = CheckpointId.INITIAL;
    private CheckpointId attemptParent = CheckpointId.INITIAL;
    private long segmentFloorEpoch;
    private long outboxFloorEpoch;
    private long firstSequenceNumber = Long.MAX_VALUE;
    private @Nullable List<ShardHistory> endedChains;

    public CheckpointId getTip() {
        return tip;
    }

    public long getSegmentFloorEpoch() {
        return segmentFloorEpoch;
    }

    public long getOutboxFloorEpoch() {
        return outboxFloorEpoch;
    }

    /** Returns the first part of the outbox of {@code outboxFloorEpoch} that a repair has copied, or 0 if there is none. */
    public int getFirstCopiedPartIndex() {
        OutboxLocation first = outboxes.peekFirst();
        return first != null && first.epoch == outboxFloorEpoch ? first.partIndex : 0;
    }

    /** Returns false for the records of an earlier chain of the shard, and for those beyond a gap. */
    public boolean isChainRecord(LogEntry entry) {
        return entry.getSequenceNumber() >= firstSequenceNumber
                && !entry.getCheckpoint().isAfter(tip);
    }

    /** Returns the outboxes in {@code (afterEpoch, throughEpoch]}, in ascending order. */
    public List<OutboxLocation> findOutboxes(long afterEpoch, long throughEpoch) {
        // Most requests are for the newest ones.
        ArrayDeque<OutboxLocation> found = new ArrayDeque<>();
        for (Iterator<OutboxLocation> iterator = outboxes.descendingIterator(); iterator.hasNext(); ) {
            OutboxLocation outbox = iterator.next();
            if (outbox.epoch <= afterEpoch) {
                break;
            } else if (outbox.epoch <= throughEpoch) {
                found.addFirst(outbox);
            }
        }
        return List.copyOf(found);
    }

    /** The caller must consume the result. */
    long prefetchOutboxes() {
        return outboxes.size();
    }

    void addSegment(
            CheckpointId checkpoint,
            CheckpointId parent,
            List<LogEntry> earlierParts,
            LogEntry entry,
            boolean hasOutbox) {
        rewindTo(parent);
        firstSequenceNumber = Math.min(
                firstSequenceNumber, (earlierParts.isEmpty() ? entry : earlierParts.get(0)).getSequenceNumber());
        if (parent.attempt() != checkpoint.attempt()) {
            attemptParent = parent;
        }
        if (hasOutbox) {
            earlierParts.forEach(
                    part -> outboxes.addLast(new OutboxLocation(checkpoint.epoch(), part.getPartIndex(), part)));
            outboxes.addLast(new OutboxLocation(checkpoint.epoch(), earlierParts.size(), entry));
        }
        tip = checkpoint;
    }

    /** Forgets the segments after {@code checkpoint}. */
    void rewindTo(CheckpointId checkpoint) {
        resetUnlessContained(checkpoint);
        while (!outboxes.isEmpty() && outboxes.getLast().epoch > checkpoint.epoch()) {
            outboxes.removeLast();
        }
        tip = checkpoint;
    }

    /** Returns whether {@code range} ends exactly where the known outboxes start. */
    public boolean isAdjacent(OutboxRange range) {
        Outbox last = range.outboxes().isEmpty()
                ? null
                : range.outboxes().get(range.outboxes().size() - 1);
        int nextPartIndex = last != null && last.hasMoreParts() ? last.partIndex() + 1 : 0;
        return range.throughEpoch() == outboxFloorEpoch
                && (range.afterEpoch() < outboxFloorEpoch || last != null)
                && nextPartIndex == getFirstCopiedPartIndex();
    }

    void prependOutboxes(OutboxRange range, LogEntry entry) {
        if (isAdjacent(range)) {
            for (int index = range.outboxes().size() - 1; index >= 0; index--) {
                Outbox outbox = range.outboxes().get(index);
                outboxes.addFirst(new OutboxLocation(outbox.epoch(), outbox.partIndex(), entry));
            }
            outboxFloorEpoch = range.afterEpoch();
        }
    }

    /** Adds the earlier outboxes of another chain, if it leads to the committed checkpoint at {@code outboxFloorEpoch}. */
    boolean tryPrependOutboxes(ShardHistory chain, Predicate<CheckpointId> isCommitted) {
        long epoch = outboxFloorEpoch;
        if (epoch <= chain.outboxFloorEpoch
                || epoch > chain.tip.epoch()
                || (epoch > chain.attemptParent.epoch()
                        && !isCommitted.test(new CheckpointId(chain.tip.attempt(), epoch)))) {
            return false;
        }
        outboxes.removeIf(outbox -> outbox.epoch <= epoch);
        chain.outboxes.descendingIterator().forEachRemaining(outbox -> {
            if (outbox.epoch <= epoch) {
                outboxes.addFirst(outbox);
            }
        });
        outboxFloorEpoch = chain.outboxFloorEpoch;
        return true;
    }

    /** While {@code target} is not null, it gets the outboxes that each restart of the history forgets. */
    void collectEndedChains(@Nullable List<ShardHistory> target) {
        endedChains = target;
    }

    /** Stops offering the chain up to an unreadable record. Outboxes are checked when they are read. */
    public void discardCorruptSegment(LogEntry entry) {
        if (isChainRecord(entry)) {
            firstSequenceNumber = entry.getSequenceNumber() + 1;
            segmentFloorEpoch =
                    Math.max(segmentFloorEpoch, Math.min(entry.getCheckpoint().epoch(), tip.epoch()));
        }
    }

    /** Forgets the segments and outboxes through {@code epoch}, because their records are trimmed or corrupt. */
    public void discardThrough(long epoch) {
        segmentFloorEpoch = Math.max(segmentFloorEpoch, Math.min(epoch, tip.epoch()));
        while (!outboxes.isEmpty() && outboxes.getFirst().epoch <= epoch) {
            outboxFloorEpoch = Math.max(outboxFloorEpoch, outboxes.removeFirst().epoch);
        }
    }

    /** Restarts the history at {@code checkpoint} if the logged chain does not lead to it. */
    void resetUnlessContained(CheckpointId checkpoint) {
        boolean isContained = checkpoint.equals(tip)
                || (checkpoint.epoch() >= segmentFloorEpoch
                        && (checkpoint.equals(attemptParent)
                                || (checkpoint.attempt() == tip.attempt() && checkpoint.epoch() <= tip.epoch())));
        if (!isContained) {
            resetTo(checkpoint);
        }
    }

    void resetTo(CheckpointId checkpoint) {
        if (endedChains != null && outboxFloorEpoch < tip.epoch()) {
            ShardHistory chain = new ShardHistory();
            chain.outboxes.addAll(outboxes);
            chain.tip = tip;
            chain.attemptParent = attemptParent;
            chain.outboxFloorEpoch = outboxFloorEpoch;
            endedChains.add(chain);
        }
        outboxes.clear();
        firstSequenceNumber = Long.MAX_VALUE;
        tip = checkpoint;
        attemptParent = checkpoint;
        segmentFloorEpoch = checkpoint.epoch();
        outboxFloorEpoch = checkpoint.epoch();
    }
}
