package io.keylane.store.run;

import static io.keylane.store.StoreFixtures.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.store.key.KeyHasher;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BloomFilterTest {
    private static final int KEY_COUNT = 100_000;

    private final KeyHasher hasher = new KeyHasher(7);

    private long hashKey(int number) {
        byte[] key = toBytes("\1\15card-" + number);
        return hasher.hashKey(key, 0, key.length);
    }

    private long countMatches(long[] filter, int firstNumber) {
        return IntStream.range(firstNumber, firstNumber + KEY_COUNT)
                .filter(number -> BloomFilter.mayContainHash(filter, hashKey(number)))
                .count();
    }

    @ParameterizedTest
    @CsvSource({"0, 0.004", "1, 0.035", "2, 0.26"})
    void matchesAllKeysAndFewOthersAfterReloadingAndFolding(int foldCount, double maxFalsePositiveRate) {
        long[] original = BloomFilter.createFilter(
                LongArrayList.toList(IntStream.range(0, KEY_COUNT).mapToLong(this::hashKey)));
        ByteWriter writer = new ByteWriter();
        BloomFilter.writeFilter(writer, original);
        long[] filter = BloomFilter.foldFilter(
                BloomFilter.readFilter(writer.getArray(), 0, original.length), original.length >> foldCount);

        assertThat(Math.round((double) filter.length * Long.SIZE / KEY_COUNT)).isEqualTo(16 >> foldCount);
        assertThat(countMatches(filter, 0)).isEqualTo(KEY_COUNT);
        assertThat((double) countMatches(filter, KEY_COUNT) / KEY_COUNT).isLessThan(maxFalsePositiveRate);
    }
}
