package io.keylane.engine.collection;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Lets one task of a worker at a time collect a page that may fill half of the heap.
 *
 * <p>Thread-safe.
 */
public final class LargeReadPermit {
    /** The tasks of one attempt. Those of an earlier one may be blocked, and so never release the permit. */
    private int attempt;

    private @Nullable ScanBudget holder;
    private final Map<ScanBudget, Runnable> waiters = new LinkedHashMap<>();

    /** Returns whether {@code budget} has the permit. If not, {@code onRelease} runs later, on any thread. */
    synchronized boolean tryAcquire(ScanBudget budget, int budgetAttempt, Runnable onRelease) {
        if (holder == null || budgetAttempt != attempt) {
            holder = budget;
            attempt = budgetAttempt;
        }
        if (holder != budget) {
            waiters.put(budget, onRelease);
        }
        return holder == budget;
    }

    synchronized @Nullable ScanBudget findHolder() {
        return holder;
    }

    /** Ends the wait or the permit of {@code budget}. */
    synchronized void release(ScanBudget budget) {
        waiters.remove(budget);
        if (holder == budget) {
            holder = null;
            waiters.values().forEach(Runnable::run);
            waiters.clear();
        }
    }
}
