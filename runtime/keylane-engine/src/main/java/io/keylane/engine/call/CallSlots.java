package io.keylane.engine.call;

import io.keylane.api.function.AsyncCall;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * The running calls of one task, by name. The fragments of a chained task share it, and take turns when they wait. Thread
 * ownership: the task's loop.
 */
public final class CallSlots {
    /** The calls of one name. */
    static final class Slots {
        private final double mergedTaskCount;
        int runningCount;

        /** The queues that have a waiting call, the one that has waited longest first. */
        final Set<CallScheduler.CallQueue> waitingQueues = new LinkedHashSet<>();

        private Slots(double mergedTaskCount) {
            this.mergedTaskCount = mergedTaskCount;
        }

        /** Rounds down, so that a worker never exceeds the sum of its tasks' limits. */
        int computeMaxRunningCount(AsyncCall<?, ?> declaration) {
            return (int) (declaration.maxConcurrency() * mergedTaskCount);
        }
    }

    private final Map<String, Slots> slotsByName = new HashMap<>();
    private final double mergedTaskCount;

    /** {@code mergedTaskCount} multiplies each call's {@code maxConcurrency}. */
    public CallSlots(double mergedTaskCount) {
        this.mergedTaskCount = mergedTaskCount;
    }

    Slots getSlots(String name) {
        return slotsByName.computeIfAbsent(name, unused -> new Slots(mergedTaskCount));
    }
}
