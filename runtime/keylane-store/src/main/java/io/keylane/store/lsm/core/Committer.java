package io.keylane.store.lsm.core;

import io.keylane.store.BackgroundTask;
import io.keylane.store.ShardPosition;
import io.keylane.store.StoreException;
import io.keylane.store.run.Run;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Makes flushes, compactions and deletions durable, in groups: it syncs the data file, replaces the manifest, and only
 * then frees the runs that the previous manifest needed. The {@link StoreLock} guards all fields.
 */
public final class Committer implements BackgroundTask {

    /** A longer wait saves manifests, but holds more obsolete runs. */
    private static final int SYNC_INTERVALS_PER_COMMIT = 4;

    /** Replaced compact runs hold off-heap memory in proportion to their data. */
    private static final int DATA_BYTES_PER_OBSOLETE_BYTE = 128;

    private record ShardState(Shard shard, Manifest.ShardEntry entry) {
        ShardState(Shard shard) {
            this(
                    shard,
                    new Manifest.ShardEntry(
                            shard.id,
                            shard.flushedPosition,
                            shard.isDivergent,
                            shard.isUnverified,
                            shard.unopenedEntry != null,
                            listRuns(shard)));
        }

        private static List<Manifest.RunEntry> listRuns(Shard shard) {
            return shard.unopenedEntry != null
                    ? shard.unopenedEntry.runs()
                    : Arrays.stream(shard.view.runs())
                            .map(Manifest.RunEntry::new)
                            .toList();
        }
    }

    private final StoreContext context;
    private final StoreLock lock;
    private final List<Run> obsoleteRuns = new ArrayList<>();
    private long obsoleteMemoryBytes;
    private long obsoleteDataBytes;
    private long changeCount;
    private long awaitedChangeCount;
    private long committedChangeCount;
    private long nextSyncNanos = NEVER;
    private int syncCount;
    private boolean isReleasingRuns;
    private volatile int manifestBytes;
    private volatile boolean hasCommitted;

    public Committer(StoreContext context) {
        this.context = context;
        lock = context.lock();
    }

    /** Records a change that removed {@code removedRuns} from a shard. The caller holds the lock. */
    public void recordChange(List<Run> removedRuns) {
        obsoleteRuns.addAll(removedRuns);
        changeCount++;
        if (nextSyncNanos == NEVER) {
            scheduleSync();
        }
        for (Run run : removedRuns) {
            obsoleteDataBytes += run.isCompact() ? run.getStatistics().dataBytes() : 0;
            obsoleteMemoryBytes += run.getDirectoryMemoryBytes() + run.getFilterBytes();
        }
        if (obsoleteMemoryBytes > context.budget().getMaxObsoleteBytes()
                || obsoleteDataBytes > context.runs().getDataBytes() / DATA_BYTES_PER_OBSOLETE_BYTE) {
            requestCommit();
        }
    }

    /** Returns whether the next commit frees runs. The caller holds the lock. */
    public boolean hasObsoleteRuns() {
        return !obsoleteRuns.isEmpty() || isReleasingRuns;
    }

    /** Has the recorded changes committed without delay. The caller holds the lock. */
    public void requestCommit() {
        awaitedChangeCount = changeCount;
    }

    /** Returns a condition that is true once the recorded changes are durable. The caller holds the lock. */
    public BooleanSupplier startCommit() {
        requestCommit();
        long requiredCount = changeCount;
        return () -> committedChangeCount >= requiredCount;
    }

    /** The caller holds the lock. */
    public void waitForCommit() {
        lock.waitUntil(startCommit());
    }

    /** Returns the size of the last manifest. Needs no lock. */
    public int getManifestBytes() {
        return manifestBytes;
    }

    /** Returns false after {@link #commitLoadedState} has failed, until a commit succeeds. Needs no lock. */
    public boolean hasCommitted() {
        return hasCommitted;
    }

    private void scheduleSync() {
        nextSyncNanos = context.runtime().getNanos() + context.getSizes().syncIntervalNanos();
    }

    @Override
    public long getDueNanos() {
        return awaitedChangeCount > committedChangeCount ? NOW : nextSyncNanos;
    }

    /** The data file is also synced between commits, because a large burst of writes would delay the node's log. */
    @Override
    public void runStep() {
        boolean isCommitDue;
        try (var unused = lock.acquire()) {
            isCommitDue = awaitedChangeCount > committedChangeCount || ++syncCount >= SYNC_INTERVALS_PER_COMMIT;
            scheduleSync();
        }
        if (isCommitDue) {
            commitChanges();
        } else {
            context.disk().syncData();
        }
    }

    /** Only this task calls it, and the thread that opens the store. */
    void commitChanges() {
        List<ShardState> states;
        List<Manifest.ImportEntry> imports;
        List<Run> releasedRuns;
        long capturedChangeCount;

        try (var unused = lock.acquire()) {
            imports = context.imports().values().stream()
                    .map(ImportedRuns::createEntry)
                    .toList();
            states = context.shards().listShards().stream()
                    .filter(shard -> !shard.flushedPosition.equals(ShardPosition.INITIAL))
                    .map(ShardState::new)
                    .toList();
            releasedRuns = List.copyOf(obsoleteRuns);
            isReleasingRuns = !releasedRuns.isEmpty();
            obsoleteRuns.clear();
            obsoleteMemoryBytes = 0;
            obsoleteDataBytes = 0;
            capturedChangeCount = changeCount;
            syncCount = 0;
            nextSyncNanos = NEVER;
        }
        Manifest manifest = new Manifest(
                context.hasher().seed(), states.stream().map(ShardState::entry).toList(), imports);
        byte[] encodedManifest = manifest.encode();
        manifestBytes = encodedManifest.length;
        context.disk().syncData();
        context.disk().replaceManifest(encodedManifest);
        hasCommitted = true;
        context.runs().releaseRuns(releasedRuns);
        if (manifest.shards().stream().noneMatch(Manifest.ShardEntry::hasUnopenedRun)) {
            context.file().releaseWithheldSpace();
        }
        try (var unused = lock.acquire()) {
            states.forEach(
                    state -> state.shard().durablePosition = state.entry().position());
            committedChangeCount = capturedChangeCount;
            isReleasingRuns = false;
        }
    }

    /**
     * Both copies of the manifest must agree, and record any unopened run, before free space is reused. If they already do, a
     * failure is ignored: a node can trim its log on a full disk only while its store is open.
     */
    public void commitLoadedState() {
        try {
            commitChanges();
        } catch (StoreException e) {
            List<byte[]> copies = context.disk().readManifests();
            if (copies.size() < 2
                    || !Arrays.equals(copies.get(0), copies.get(1))
                    || context.shards().listShards().stream().anyMatch(shard -> shard.unopenedEntry != null)) {
                throw e;
            }
        }
    }
}
