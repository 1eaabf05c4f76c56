package io.keylane.api.rolling;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MomentsTest {
    private static final RollingAggregate<Double, DoubleStatistics> DOUBLES =
            new DoubleStatisticsAggregate<>(value -> value);

    @ParameterizedTest
    @ValueSource(doubles = {9.99, 0.1, -19.95, Double.MAX_VALUE})
    void givesEqualDoublesNoVariance(double value) {
        for (int count = 1; count < 100; count++) {
            DoubleStatistics result = mergeInGroups(DOUBLES, Collections.nCopies(count, value));

            assertThat(result.mean()).isEqualTo(value);
            assertThat(result.variance()).isZero();
        }
    }

    @Test
    void givesEqualLargeLongsNoVariance() {
        long value = (1L << 53) - 3;
        for (int count = 1; count < 100; count++) {
            LongStatistics result = mergeInGroups(
                    new LongStatisticsAggregate<Long>(number -> number), Collections.nCopies(count, value));

            assertThat(result.mean()).isEqualTo((double) value);
            assertThat(result.variance()).isZero();
        }
    }

    @Test
    void reportsVarianceBeyondRangeAsInfinity() {
        assertThat(mergeInGroups(DOUBLES, List.of(1.0, Double.MAX_VALUE, 2.0)).variance())
                .isEqualTo(Double.POSITIVE_INFINITY);
    }

    private static <T, R> R mergeInGroups(RollingAggregate<T, R> aggregate, List<T> values) {
        RollingAggregate.Accumulator<R> total = aggregate.createAccumulator();
        for (int start = 0; start < values.size(); start += 7) {
            RollingAggregate.Accumulator<R> group = aggregate.createAccumulator();
            for (T value : values.subList(start, Math.min(values.size(), start + 7))) {
                ByteWriter partial = new ByteWriter();
                aggregate.writePartial(value, partial);
                group.mergePartial(new ByteReader(partial.toByteArray()));
            }
            ByteWriter partial = new ByteWriter();
            group.writePartial(partial);
            total.mergePartial(new ByteReader(partial.toByteArray()));
        }
        return total.getResult();
    }
}
