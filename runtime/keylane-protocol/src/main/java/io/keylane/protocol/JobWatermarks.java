package io.keylane.protocol;

import java.util.Arrays;
import java.util.List;

/** All watermarks of a checkpoint: those of its partitions, its key groups and its operators. */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
public record JobWatermarks(List<SourcePosition> positions, long[] keyGroupWatermarks, EventTimeState eventTime) {
    /** Returns watermarks of which none exceeds {@code maxWatermark} minus its operator's input delay in {@code catalog}. */
    public JobWatermarks lowerWatermarks(long maxWatermark, StateCatalog catalog) {
        List<String> operators = catalog.listDeclaredOperators();
        long lowestWatermark = operators.stream()
                .mapToLong(operator -> catalog.computeInputWatermark(operator, maxWatermark))
                .reduce(maxWatermark, Math::min);
        EventTimeState state = eventTime;
        for (String operator : operators) {
            // The key groups get the watermark of the last operator, so each earlier one needs its own entry.
            if (catalog.computeInputWatermark(operator, maxWatermark) > lowestWatermark) {
                state = state.raiseWatermarks(
                        new EventTimeState.OperatorEntry(operator, EventTimeState.Kind.EFFECTIVE, keyGroupWatermarks));
            }
        }
        return new JobWatermarks(
                positions.stream()
                        .map(position -> position.lowerWatermark(maxWatermark))
                        .toList(),
                Arrays.stream(keyGroupWatermarks)
                        .map(watermark -> Math.min(watermark, lowestWatermark))
                        .toArray(),
                state.lowerWatermarks(maxWatermark, catalog));
    }
}
