package io.keylane.store;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.RunMessage.RunFormat;
import io.keylane.protocol.message.RunMessage.RunSummary;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The committed entries of all shards of one storage node. It has no write-ahead log: after a crash, each shard is at
 * or after its last {@link #getDurablePosition}, and the node replays its segment log from {@link #getPosition}.
 *
 * <p>A shard is any non-negative number. Entries and cells have the format of {@code Entries}. A failed read or write
 * throws {@link StoreException}; data with a wrong checksum is never returned.
 *
 * <p>Thread ownership: one thread at a time calls the methods that change a shard or open a snapshot. Any thread may
 * call the others concurrently. A concurrent reader may see any part of a segment that is being applied. Methods may
 * block on the disk.
 */
public interface StateStore extends AutoCloseable {
    /** Returns the shards that have a position other than {@link ShardPosition#INITIAL}. */
    long[] listShards();

    ShardPosition getPosition(long shard);

    ShardPosition getDurablePosition(long shard);

    /** Returns the free space of the file system that the store's next merges need. Does not block. */
    default long getReservedDiskBytes() {
        return 0;
    }

    /** Returns the free space within the store's file, which the log cannot use. Does not block. */
    default long getReusableDiskBytes() {
        return 0;
    }

    /** Returns whether open snapshots hold disk space that a merge needs, or soon would. Does not block. */
    default boolean needsSnapshotSpace() {
        return false;
    }

    /** Returns the size of the copied runs that fit on the disk, as of the last measurement. Does not block. */
    default long getAvailableDiskBytes() {
        return Long.MAX_VALUE;
    }

    /** Returns the size of the shard on the disk, without its filters and indexes. Does not block. */
    default long sumRunBytes(long shard) {
        return 0;
    }

    /** Throws {@link StoreException} if a failure, also of background work, has stopped the store. Does not block. */
    void checkRunning();

    /** Returns whether the store knows, without a read, that the shard is corrupt until it is deleted. */
    default boolean isDamaged(long shard) {
        return false;
    }

    /** Returns, once, a shard in which the store has found damage that does not affect reads, such as a filter's. */
    default OptionalLong pollSuspectedShard() {
        return OptionalLong.empty();
    }

    /** Makes a shard whose entries are wrong damaged, also after a restart, and returns when that is durable. */
    void markDivergent(long shard);

    /** Returns whether the shard is a copy of a replica that no other replica has confirmed. Does not block. */
    boolean isUnverified(long shard);

    /** Ends {@link #isUnverified}, without waiting until that is durable. */
    void markVerified(long shard);

    /**
     * Applies a segment and moves the shard to {@code position}. The store does not keep {@code entries}. It deletes the
     * shard's entries that are expired at the position's watermark: no read returns them, even if a later position has a
     * lower watermark. So the entries of a shard depend only on its segments, and not on flushes, merges or copies.
     */
    void applySegment(long shard, ShardPosition position, byte[] entries);

    /**
     * Like {@link #applySegment}, for the concatenation of the parts that {@code parts} passes on, which need not fit in
     * memory together. It may read the shard, which keeps its entries and position until it has returned, and if it throws.
     */
    void applySegmentParts(long shard, ShardPosition position, Consumer<Consumer<byte[]>> parts);

    /** A hint that segments for {@code shards} follow, so that the store can load their structures together. */
    default void prefetchShards(long[] shards) {}

    /** Starts to make all current positions durable, without waiting. */
    void requestFlush();

    /** Starts to advance the durable positions of {@code shards}, without waiting. A repeated call adds no work. */
    default void requestFlush(List<Long> shards) {
        requestFlush();
    }

    /** Like {@link #requestFlush(List)}, but waits neither for other replicas nor for the next periodic commit. */
    default void requestUrgentFlush(List<Long> shards) {
        requestFlush(shards);
    }

    /** Returns whether the data is so large that only the shards with most lookups have filters in memory. Thread-safe. */
    default boolean isStateOnDevice() {
        return false;
    }

    /** Returns whether the data fits in the page cache, and {@link #getDeviceReadCount} shows the exceptions. Thread-safe. */
    default boolean isStateCached() {
        return false;
    }

    /** Returns how many reads have reached the device since the store was opened. Thread-safe. */
    default long getDeviceReadCount() {
        return 0;
    }

    /** Returns how this store shares flushes and merges with other replicas, if it can. */
    default Optional<RunExchange> getRunExchange() {
        return Optional.empty();
    }

    /**
     * Starts to rewrite {@code shards} without their deleted and overwritten entries. The result completes, on any thread,
     * when those are left only in free space. A store that keeps no old versions has nothing to do.
     */
    default CompletableFuture<Boolean> purgeShards(List<Long> shards) {
        return CompletableFuture.completedFuture(true);
    }

    /** Starts to overwrite all free space. The result completes, on any thread, when that is durable. */
    default CompletableFuture<Boolean> overwriteFreeSpace() {
        return CompletableFuture.completedFuture(true);
    }

    /** Deletes the shard's entries, and durably resets its position to {@link ShardPosition#INITIAL}. */
    void deleteShard(long shard);

    /** Deletes several shards. A store should override this so that they share one flush. */
    default void deleteShards(List<Long> shards) {
        shards.forEach(this::deleteShard);
    }

    RunFormat getRunFormat();

    /**
     * Starts to copy another replica's snapshot, which has {@code runs} at {@code position}. The import reuses what the
     * shard and its unfinished import have of these runs, also after a restart, and supersedes that import.
     */
    ShardImport openImport(long shard, ShardPosition position, List<RunSummary> runs);

    /**
     * Like {@link #openImport}, for an empty shard and {@code runs} of any job, hash seed and readable format version.
     * The store keeps them unchanged, unless one has an earlier format. It then rewrites them before the import is complete.
     */
    default ShardImport openRestore(long shard, ShardPosition position, List<RunSummary> runs) {
        return openImport(shard, position, runs);
    }

    /**
     * Replaces each shard with its complete import, unless that was discarded, and returns when this is durable. Any
     * thread may call this. The shards must get no segment or snapshot between {@link #openImport} and the return.
     */
    void finishImports(List<ShardImport> imports);

    /** Returns the shards that have an unfinished import. */
    long[] listImports();

    /** Frees the unfinished imports of {@code shards}, as their deletion and purge do. */
    void discardImports(List<Long> shards);

    /**
     * Appends the cells of the keys of {@code batch} from {@code startIndex} on, in order, until it has appended
     * {@code maxBytes}. It reads at least one key.
     *
     * @return the index of the first key that it has not read
     */
    int readCells(ReadBatch batch, int startIndex, int maxBytes, ByteWriter cells);

    /** Appends the cells of all keys of {@code batch}. */
    default void readCells(ReadBatch batch, ByteWriter cells) {
        readCells(batch, 0, Integer.MAX_VALUE, cells);
    }

    /** Scans the current entries of {@code shard}, as {@link ShardSnapshot#scanEntries} does. */
    boolean scanEntries(long shard, ScanRange range, ByteWriter entries);

    /** Selects the keys of {@link #searchKeys}. */
    interface KeyPredicate {
        boolean testKey(byte[] bytes, int offset, int length);
    }

    /**
     * Like {@link #scanEntries}, but it may omit values, the keys that {@code predicate} rejects, and the entries that no segment
     * after {@code changedAfter} has written. A page may end with an absent entry, after which the next one starts.
     */
    default boolean searchKeys(
            long shard, ScanRange range, CheckpointId changedAfter, KeyPredicate predicate, ByteWriter entries) {
        return scanEntries(shard, range, entries);
    }

    /** Returns a view of the shard's current position that later changes, deletion and expiry do not affect. */
    ShardSnapshot openSnapshot(long shard);

    @Override
    void close();
}
