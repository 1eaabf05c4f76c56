package io.keylane.engine.flow;

import java.util.HashMap;
import java.util.Map;

/**
 * Passes each flow's measured limit to the same task slot in the next attempt. A limit that starts at its minimum doubles
 * once per round trip, so a large job would read almost nothing for seconds.
 *
 * <p>Thread ownership: guarded by the lock of {@link ReplayMarks}. The previous attempt's tasks must be closed.
 */
final class RetainedLimits {
    /** After a shorter attempt, all limits start again, because an inherited one may have caused its end. */
    private static final int MIN_EPOCH_COUNT = 32;

    private record SlotFlow(int slotIndex, ReplayMarks.FlowId flow) {}

    private Map<SlotFlow, FlowController> controllers = new HashMap<>();
    private Map<SlotFlow, FlowController> previousControllers = Map.of();
    private long startEpoch;

    /** {@code mayInherit} is false if the attempt does not directly follow the last one, or replays an expensive record. */
    void startAttempt(long parentEpoch, boolean mayInherit) {
        previousControllers = mayInherit && parentEpoch - startEpoch >= MIN_EPOCH_COUNT ? controllers : Map.of();
        controllers = new HashMap<>();
        startEpoch = parentEpoch;
    }

    void inheritLimit(int slotIndex, ReplayMarks.FlowId flow, FlowController controller) {
        var key = new SlotFlow(slotIndex, flow);
        FlowController previous = previousControllers.get(key);
        if (previous != null) {
            controller.inheritLimit(previous);
        }
        controllers.put(key, controller);
    }
}
