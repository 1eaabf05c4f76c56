package io.keylane.protocol;

/** The automatic key group count, which coordinators choose and storage nodes foresee (journal/shard-capacity.md). */
public final class KeyGroupCounts {
    public static final int DEFAULT_COUNT = 1024;
    public static final int MIN_COUNT = 64;

    /** At its limit, a node spends most of its memory on the fixed costs of shards. */
    private static final int MAX_SHARDS_PER_PREFERRED_SHARD = 8;

    private KeyGroupCounts() {}

    /** {@code maxShardCount} is the lowest limit of {@code nodeCount} storage nodes, or 0 if none has one. */
    public static int computePreferredCount(int maxShardCount, int nodeCount) {
        long count = (long) maxShardCount * nodeCount / Placement.REPLICA_COUNT / MAX_SHARDS_PER_PREFERRED_SHARD;
        return maxShardCount == 0 ? DEFAULT_COUNT : (int) Math.max(MIN_COUNT, Math.min(DEFAULT_COUNT, count));
    }
}
