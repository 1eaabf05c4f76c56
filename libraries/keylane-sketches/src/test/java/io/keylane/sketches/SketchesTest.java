package io.keylane.sketches;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.dynatrace.hash4j.distinctcount.UltraLogLog;
import com.dynatrace.hash4j.hashing.Hashing;
import io.keylane.api.rolling.RollingAggregate;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SketchesTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 30, 64, 65, 200, 30_000})
    void countsDistinctItemsInAnyGrouping(int distinctCount) {
        Random random = new Random(distinctCount);
        List<String> items = generateItems(distinctCount, random);
        RollingAggregate<String, Long> aggregate = Sketches.countDistinct(item -> item);

        long count = mergeItems(aggregate, items, random).getResult();

        assertThat((double) count)
                .isCloseTo(distinctCount, within(distinctCount <= 64 ? 0 : 3 * 0.049 * distinctCount));
        Collections.shuffle(items, random);
        assertThat(mergeItems(aggregate, items, random).getResult()).isEqualTo(count);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 30, 48, 49, 200, 10_000})
    void boundsCountsOfFrequentItems(int distinctCount) {
        Random random = new Random(distinctCount);
        List<String> items = generateItems(distinctCount, random);

        FrequentItems result = mergeItems(Sketches.<String>findFrequentItems(item -> item, 3), items, random)
                .getResult();

        assertThat((double) result.maxError()).isLessThanOrEqualTo(distinctCount <= 48 ? 0 : 0.055 * items.size());
        assertThat(result.items().get(0).value()).isEqualTo("item-0");
        assertThat(result.items()).hasSize(Math.min(3, distinctCount)).allSatisfy(item -> assertThat(
                        (long) Collections.frequency(items, item.value()))
                .isBetween(item.count(), item.count() + result.maxError()));
    }

    @Test
    void countsItemsWithOneHashTokenSeparately() {
        List<String> items = List.of("merchant-6468", "merchant-8482", "merchant-6468");

        assertThat(mergeItems(Sketches.<String>countDistinct(item -> item), items, new Random(0))
                        .getResult())
                .isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void countsItemOnceWithReleasedPartial(boolean isReleasedFirst) {
        RollingAggregate<String, Long> aggregate = Sketches.countDistinct(item -> item);
        ByteWriter released = new ByteWriter();
        released.writeByte(2);
        for (String item : List.of("a", "b")) {
            released.writeInt(UltraLogLog.computeToken(Hashing.komihash5_0().hashCharsToLong(item)));
        }
        ByteWriter current = new ByteWriter();
        mergeItems(aggregate, List.of("b", "c"), new Random(0)).writePartial(current);
        RollingAggregate.Accumulator<Long> total = aggregate.createAccumulator();

        for (ByteWriter partial : isReleasedFirst ? List.of(released, current) : List.of(current, released)) {
            total.mergePartial(new ByteReader(partial.toByteArray()));
        }

        assertThat(total.getResult()).isEqualTo(3);
    }

    @Test
    void ignoresNullItems() {
        List<String> items = List.of("a", "b");

        assertThat(mergeItems(Sketches.<String>countDistinct(item -> null), items, new Random(0))
                        .getResult())
                .isZero();
        assertThat(mergeItems(Sketches.<String>findFrequentItems(item -> null, 1), items, new Random(0))
                        .getResult()
                        .items())
                .isEmpty();
    }

    private static List<String> generateItems(int distinctCount, Random random) {
        List<String> items = new ArrayList<>();
        for (int index = 0; index < 4 * distinctCount; index++) {
            items.add("item-" + (index < distinctCount ? index : Integer.numberOfTrailingZeros(index) % distinctCount));
        }
        Collections.shuffle(items, random);
        return items;
    }

    /** Merges the partials in a random tree. */
    private static <R> RollingAggregate.Accumulator<R> mergeItems(
            RollingAggregate<String, R> aggregate, List<String> items, Random random) {
        RollingAggregate.Accumulator<R> accumulator = aggregate.createAccumulator();
        for (int start = 0; start < items.size(); ) {
            int end = Math.min(items.size(), start + 1 + random.nextInt(1 + items.size() / 4));
            ByteWriter partial = new ByteWriter();
            if (end == start + 1) {
                aggregate.writePartial(items.get(start), partial);
            } else {
                mergeItems(aggregate, items.subList(start, end), random).writePartial(partial);
            }
            accumulator.mergePartial(new ByteReader(partial.toByteArray()));
            start = end;
        }
        return accumulator;
    }
}
