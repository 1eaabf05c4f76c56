package io.keylane.sketches;

import io.keylane.api.rolling.RollingAggregate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Creates the arguments of {@code RollingState.Builder.addFeature}. A record whose item is null does not count. */
public final class Sketches {
    private Sketches() {}

    /**
     * Counts distinct items. The count is exact up to 64, unless two 58-bit hashes collide. Above that, its standard error is 4.9%.
     * It depends only on the set of items.
     */
    public static <T> RollingAggregate<T, Long> countDistinct(Function<? super T, @Nullable String> item) {
        return new DistinctCountAggregate<>(item);
    }

    /**
     * Finds the {@code maxItemCount} most frequent items, which may be up to 24. The counts are exact up to 48 distinct items. Above that,
     * they are too low by at most {@link FrequentItems#maxError}, which is below 5.5% of the window's records.
     */
    public static <T> RollingAggregate<T, FrequentItems> findFrequentItems(
            Function<? super T, @Nullable String> item, int maxItemCount) {
        return new FrequentItemsAggregate<>(item, maxItemCount);
    }
}
