package io.keylane.store;

import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunQuery;
import io.keylane.protocol.message.RunMessage.RunRequest;
import io.keylane.protocol.message.RunMessage.SealNotice;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Lets the replicas of a shard flush at the same checkpoints, and copy the runs that one of them has merged. A copy changes
 * no shard's contents or position. A store that gets none merges its runs itself.
 *
 * <p>Thread ownership: one thread at a time, concurrently with the store's other callers. Methods may block on the disk.
 */
public interface RunExchange {
    /** What a store does for one shard. */
    enum Role {
        /** It flushes when it chooses. This is the initial role. */
        INDEPENDENT,
        /** It flushes at agreed checkpoints. */
        PRODUCER,
        /** It flushes at agreed checkpoints, and copies the producer's merged runs. */
        CONSUMER
    }

    void setRole(long shard, Role role);

    /** Declares that this replica gets the reads of {@code shard} when {@code firstReplica} fails. Null ends that. */
    void setStandby(long shard, @Nullable String firstReplica);

    /**
     * For each shard of {@code epochsByShard}, keeps the runs through that epoch out of merges with later runs, so that a
     * replica at that epoch needs only the later ones. It replaces the previous call's map.
     */
    void setMergeBarriers(Map<Long, Long> epochsByShard);

    /** Returns the shards whose memtables have become due since the last call. Each needs a {@link SealNotice}. */
    long[] takeDueShards();

    /** Of several notices for one memtable, that with the lowest epoch holds. */
    void scheduleSeals(SealNotice notice);

    /** Ends the waits for an epoch that are older than {@code maxWaitNanos}, as those of a stopped job become. */
    void expireWaits(long maxWaitNanos);

    /** Returns the shards that wait for a run, the most urgent first. */
    long[] listWaitingShards();

    /** Returns queries for the runs that the first of {@code shards} wait for. */
    List<RunQuery> createQueries(List<Long> shards);

    /** Returns a page for each query. It adds no further part once they have {@code maxBytes}. */
    List<RunPage> answerRequest(RunRequest request, int maxBytes);

    /** Handles the answer to a query of the last request for its shard. */
    void acceptPage(RunQuery query, RunPage page);

    /** Has the store do the work for which {@code shard} waits. */
    void abandonCopies(long shard);
}
