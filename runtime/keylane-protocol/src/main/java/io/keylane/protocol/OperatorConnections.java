package io.keylane.protocol;

import io.keylane.api.function.Timer;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Checks the connections that a version of a job adds between the operators of a checkpoint. An operator's watermark cannot
 * decrease, because its timers have fired and its windows have closed. So it must already trail a new predecessor.
 */
public final class OperatorConnections {
    private final StateCatalog stored;
    private final EventTimeState eventTime;
    private final long[] keyGroupWatermarks;

    public OperatorConnections(StateCatalog stored, @Nullable EventTimeState eventTime, long[] keyGroupWatermarks) {
        this.stored = stored;
        this.eventTime = EventTimeState.resolveState(eventTime, keyGroupWatermarks);
        this.keyGroupWatermarks = keyGroupWatermarks;
    }

    /** Returns why a connection in {@code declaredSchemas} would make output late, or null if none would. */
    public @Nullable String findConflict(List<StateSchema> declaredSchemas) {
        for (StateSchema declared : declaredSchemas) {
            OperatorTiming timing = declared.timing();
            // The connections of an added operator and those of release 0.2.0 or earlier are not stored.
            OperatorTiming storedTiming = timing == null ? null : stored.findTiming(declared.operator());
            if (timing == null || storedTiming == null || !storedTiming.dependsOnTime()) {
                continue;
            }
            for (Map.Entry<String, Long> entry : timing.predecessors().entrySet()) {
                String predecessor = entry.getKey();
                OperatorTiming predecessorTiming = stored.findTiming(predecessor);
                if (predecessorTiming != null
                        && predecessorTiming.dependsOnTime()
                        && !storedTiming.predecessors().containsKey(predecessor)) {
                    String conflict = compareWatermarks(predecessor, entry.getValue(), declared.operator());
                    if (conflict != null) {
                        return conflict;
                    }
                }
            }
        }
        return null;
    }

    private @Nullable String compareWatermarks(String predecessor, long delayMillis, String operator) {
        long[] predecessorWatermarks = getWatermarks(predecessor);
        long[] watermarks = getWatermarks(operator);
        for (int keyGroup = 0; keyGroup < watermarks.length; keyGroup++) {
            long outputWatermark = OperatorTiming.subtractDelay(predecessorWatermarks[keyGroup], delayMillis);
            if (watermarks[keyGroup] > outputWatermark && watermarks[keyGroup] < Timer.END_OF_INPUT_MILLIS) {
                return ("This version connects operator='%1$s' to operator='%2$s', which has reached watermark=%3$d. The"
                                + " output of '%1$s' can have any event time after %4$d, so it would be late. Send that"
                                + " output to an operator with a new name, which starts without state and without a watermark")
                        .formatted(predecessor, operator, watermarks[keyGroup], outputWatermark);
            }
        }
        return null;
    }

    /** A removed operator continues from the watermarks of its removal. */
    private long[] getWatermarks(String operator) {
        boolean isSuspended = eventTime.hasRemoval(operator)
                && !stored.listDeclaredOperators().contains(operator);
        long[] watermarks = new long[keyGroupWatermarks.length];
        for (int keyGroup = 0; keyGroup < watermarks.length; keyGroup++) {
            watermarks[keyGroup] = isSuspended
                    ? eventTime.getWatermark(operator, EventTimeState.Kind.REMOVAL, keyGroup)
                    : eventTime.getEffectiveWatermark(operator, keyGroup, keyGroupWatermarks);
        }
        return watermarks;
    }
}
