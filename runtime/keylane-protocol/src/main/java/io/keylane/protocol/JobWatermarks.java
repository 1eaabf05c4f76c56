package io.keylane.protocol;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** All watermarks of a checkpoint: those of its partitions, its key groups and its operators. */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
public record JobWatermarks(List<SourcePosition> positions, long[] keyGroupWatermarks, EventTimeState eventTime) {
    /**
     * Assigns {@code watermark} to each partition without one, such as a waiting file, if another partition of its source
     * has had one. Other sources are new or have no event time.
     */
    public JobWatermarks fillMissingWatermarks(long watermark) {
        Set<String> startedSources = positions.stream()
                .filter(position -> position.hasEnded()
                        ? position.finalWatermark() != null
                        : position.watermark() != Long.MIN_VALUE)
                .map(SourcePosition::source)
                .collect(Collectors.toSet());
        return new JobWatermarks(
                positions.stream()
                        .map(position ->
                                position.watermark() == Long.MIN_VALUE && startedSources.contains(position.source())
                                        ? new SourcePosition(
                                                position.source(),
                                                position.partition(),
                                                position.identity(),
                                                position.offset(),
                                                watermark,
                                                position.generation(),
                                                null,
                                                position.isRemoved())
                                        : position)
                        .toList(),
                keyGroupWatermarks,
                eventTime);
    }

    /** Returns the highest watermark at which the state of {@code operator} is expired in any key group. */
    public long computeMaxExpiryWatermark(String operator) {
        return IntStream.range(0, keyGroupWatermarks.length)
                .mapToLong(keyGroup -> eventTime.getExpiryWatermark(operator, keyGroup, keyGroupWatermarks))
                .reduce(Long.MIN_VALUE, Math::max);
    }

    /** Returns the latest event time of which an entry of {@code schema} may have expired, or {@link Long#MIN_VALUE}. */
    public long computeMaxExpiredEventTime(StateSchema schema) {
        long expiry = schema.resolveTtlHistory().computeMaxExpiredTime(computeMaxExpiryWatermark(schema.operator()));
        return OperatorTiming.subtractDelay(expiry, Math.max(0, schema.ttlMillis() - 1));
    }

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
