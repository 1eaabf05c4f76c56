package io.keylane.engine.call;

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
        int runningCount;

        /** The queues that have a waiting call, the one that has waited longest first. */
        final Set<CallScheduler.CallQueue> waitingQueues = new LinkedHashSet<>();
    }

    private final Map<String, Slots> slotsByName = new HashMap<>();

    Slots getSlots(String name) {
        return slotsByName.computeIfAbsent(name, unused -> new Slots());
    }
}
