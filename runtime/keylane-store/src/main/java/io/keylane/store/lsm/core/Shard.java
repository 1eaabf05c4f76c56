package io.keylane.store.lsm.core;

import io.keylane.protocol.CheckpointId;
import io.keylane.store.ShardPosition;
import io.keylane.store.StoreException;
import io.keylane.store.memtable.Memtable;
import io.keylane.store.run.LookupDemand;
import io.keylane.store.run.Run;
import io.keylane.store.run.RunBoundary;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The state of one shard. Changes hold the {@link StoreLock}; readers use only the volatile fields.
 * They read {@code cacheVersion}, {@code position} and {@code view} in this order, so that one which sees a decreased
 * watermark also sees what the earlier one has reclaimed.
 */
public final class Shard {
    public static final long NO_EPOCH = Long.MAX_VALUE;

    private static final int TABLE_CACHE_SAMPLING_INTERVAL = 16;

    public final long id;
    public volatile ShardView view = ShardView.EMPTY;
    public volatile ShardPosition position = ShardPosition.INITIAL;
    public volatile ShardPosition durablePosition = ShardPosition.INITIAL;

    /** The position that the runs alone represent. */
    public ShardPosition flushedPosition = ShardPosition.INITIAL;

    /** No segment after this checkpoint has an entry, through {@code position} or {@code flushedPosition}. */
    public CheckpointId idleSince = CheckpointId.INITIAL;

    public CheckpointId flushedIdleSince = CheckpointId.INITIAL;

    /** The position at which the active memtable starts. */
    public ShardPosition sealedPosition = ShardPosition.INITIAL;

    /** The memtable that receives writes, which is the first of the view. */
    @Nullable
    public Memtable activeMemtable;

    /** Whether, and since when, the active memtable waits for the epoch after which all replicas seal it. */
    public boolean isDue;

    public long dueNanos;
    public long sealEpoch = NO_EPOCH;

    /** Whether this is a temporary shard, in which the runs of a restore are merged. */
    public boolean isRestore;

    /** The entry count of the last sealed memtable, as a forecast for the next. */
    public int previousEntryCount;

    /** The copies of other replicas' runs that are being written. */
    public int openCopyCount;

    /** The manifest's entry if a run could not be opened. It stays there, because a later start may succeed. */
    Manifest.@Nullable ShardEntry unopenedEntry;

    /** Whether the entries are known to be wrong although their checksums match. The manifest records it. */
    boolean isDivergent;

    /** Whether the entries were copied from a replica that no other one has confirmed. The manifest records it. */
    public volatile boolean isUnverified;

    /** Damage that the store knows of. Reads and writes report it, so that the node replaces the shard. */
    public volatile @Nullable StoreException corruption;

    /** The lookups and scans since the last memtable was sealed. A hint, so races between readers are harmless. */
    public long readCount;

    /** Whether the shard had few reads per write while its last sealed memtable was active. */
    public boolean isRarelyRead;

    /**
     * At least the expiry time of each expired entry that a flush or merge has removed, here or before a copy,
     * and each flushed watermark that a lower one has followed.
     */
    public final AtomicLong reclaimedExpiry = new AtomicLong(Long.MIN_VALUE);

    public final LookupDemand demand = new LookupDemand();

    /** Whether an import has created this shard, and no memory plan has considered that yet. */
    public volatile boolean isNewlyImported;

    /** Replaced at each seal.  */
    public volatile CacheVersion cacheVersion = CacheVersion.UNCACHED;

    public volatile boolean isDeleted;

    /** A hint, so races between readers are harmless. */
    private int tableCacheHitCount;

    public Shard(long id) {
        this.id = id;
    }

    /** Initializes a new shard with {@code runs}, which represent {@code runPosition}. */
    public void setRuns(Run[] runs, ShardPosition runPosition) {
        raiseReclaimedExpiry(runPosition.watermark());
        for (Run run : runs) {
            run.raiseReclaimedExpiry(reclaimedExpiry.get());
            raiseReclaimedExpiry(run.getReclaimedExpiry());
        }
        view = new ShardView(ShardView.EMPTY.memtables(), runs);
        position = runPosition;
        sealedPosition = runPosition;
        flushedPosition = runPosition;
        idleSince = runs.length == 0
                ? runPosition.checkpoint()
                : runs[0].getBoundary().idleSince();
        flushedIdleSince = idleSince;
    }

    /** The first position counts as a change, because entries may have been applied without one. */
    public void advancePosition(ShardPosition newPosition, boolean hasEntries) {
        if (hasEntries || position.equals(ShardPosition.INITIAL)) {
            idleSince = newPosition.checkpoint();
        }
        position = newPosition;
    }

    public void raiseReclaimedExpiry(long expiry) {
        reclaimedExpiry.accumulateAndGet(expiry, Math::max);
    }

    /** Returns the view for one lookup or scan, and counts it. */
    public ShardView getReadableView() {
        readCount++;
        checkIntact();
        return view;
    }

    /** Selects the hits of the table cache that enter the entry cache, which holds a frequent key in less memory. */
    public boolean drawTableCacheSample() {
        return ++tableCacheHitCount % TABLE_CACHE_SAMPLING_INTERVAL == 0;
    }

    public void markDivergent() {
        isDivergent = true;
        corruption = StoreException.createCorruption("the entries differ from those of the other replicas");
    }

    public void checkIntact() {
        StoreException cause = corruption;
        if (cause != null) {
            throw new StoreException("Cannot use shard=%d: %s".formatted(id, cause.getMessage()), true, cause);
        }
    }

    /** The newest run always ends at the flushed position. The runs of a deleted shard may belong to its replacement. */
    public void extendNewestRun() {
        Run[] runs = view.runs();
        if (runs.length > 0 && !isDeleted) {
            moveBoundary(runs[0].getEndCheckpoint(), new RunBoundary(flushedIdleSince, flushedPosition.checkpoint()));
        }
    }

    /**
     * Makes all runs that end at {@code oldEnd} end at {@code boundary}. Runs with the same end represent that checkpoint
     * only together, so none of them may keep it when another gives it up.
     */
    public void moveBoundary(CheckpointId oldEnd, RunBoundary boundary) {
        for (Run run : view.runs()) {
            if (run.getEndCheckpoint().equals(oldEnd)) {
                run.setBoundary(boundary);
            }
        }
    }

    /** Follows each installation of runs, and stops the store before a manifest records boundaries that are out of order. */
    public void checkBoundaries() {
        List<CheckpointId> ends =
                Arrays.stream(view.runs()).map(Run::getEndCheckpoint).toList();
        if (!isDeleted
                && !ends.equals(ends.stream().sorted(Comparator.reverseOrder()).toList())) {
            throw new IllegalStateException(
                    "The runs of shard=%d must be newest first, but have ends=%s".formatted(id, ends));
        }
    }
}
