package io.keylane.engine.cache;

import io.keylane.protocol.message.ControlMessage.Assignment;
import java.util.HashMap;
import java.util.Map;

/**
 * The state caches of one task slot, one per fragment, which outlive an attempt.
 *
 * <p>A cache is reused only by the directly following attempt. That attempt's parent is a checkpoint of the cache's own
 * attempt or the parent of it, so no other writer can have changed a cached entry.
 *
 * <p>Thread ownership: the slot's loop. The previous task must be closed before the next one takes a cache.
 */
public final class RetainedCaches {
    private record Retained(Assignment assignment, StateCache cache) {}

    private final Map<Integer, Retained> cachesByFragment = new HashMap<>();

    /** Returns a cache that has only entries of the task's shards, as they are at the assignment's parent. */
    public StateCache takeCache(Assignment assignment, int taskIndex, int fragmentIndex, long budgetBytes) {
        Retained previous = cachesByFragment.get(fragmentIndex);
        StateCache cache;
        if (previous != null && isDirectSuccessor(assignment, previous.assignment())) {
            cache = previous.cache();
            cache.rollBack(
                    assignment.parent().epoch(),
                    shard -> assignment.keyGroupOwners()[shard] == taskIndex
                            ? assignment.getShardParent(shard).epoch()
                            : Long.MIN_VALUE);
        } else {
            cache = new StateCache(budgetBytes, assignment.parent().epoch());
        }
        cachesByFragment.put(fragmentIndex, new Retained(assignment, cache));
        return cache;
    }

    /** Must follow a task's failure, which may have interrupted a change of a cache. */
    public void discardCaches() {
        cachesByFragment.clear();
    }

    private static boolean isDirectSuccessor(Assignment next, Assignment previous) {
        return next.jobId() == previous.jobId()
                && next.attempt() == previous.attempt() + 1
                && next.catalog().equals(previous.catalog());
    }
}
