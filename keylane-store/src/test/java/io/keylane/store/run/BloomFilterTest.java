package io.keylane.store.run;

import static io.keylane.store.StoreFixtures.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.store.disk.DataFile;
import io.keylane.store.disk.FileStoreDisk;
import io.keylane.store.key.KeyHasher;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BloomFilterTest {
    private static final int KEY_COUNT = 100_000;

    private final KeyHasher hasher = new KeyHasher(7);

    @TempDir
    Path directory;

    private long hashKey(int number) {
        byte[] key = toBytes("\1\15card-" + number);
        return hasher.hashKey(key, 0, key.length);
    }

    private long countMatches(BloomFilter filter, int firstNumber) {
        return IntStream.range(firstNumber, firstNumber + KEY_COUNT)
                .filter(number -> filter.getMissingBits(hashKey(number)) == 0)
                .count();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 16})
    void matchesAllKeysAndFewOthersAfterShrinkingAndReloading(int overestimate) {
        BloomFilter original = BloomFilter.create((long) KEY_COUNT * overestimate, 14);
        IntStream.range(0, KEY_COUNT).forEach(number -> original.addHash(hashKey(number)));
        BloomFilter filter = original.shrinkTo(10.0 * KEY_COUNT);
        try (FileStoreDisk disk = new FileStoreDisk(directory)) {
            DataFile file = new DataFile(disk, new SimpleMeterRegistry());
            filter.writeTo(file, 0, 5, new ByteWriter());
            BloomFilter loaded = BloomFilter.readFrom(file, 0, 5, filter.getWordCount(), filter.getBitsPerWord());

            assertThat(disk.getDataBytes())
                    .isEqualTo(DataFile.roundToPages(BloomFilter.getDiskBytes(filter.getWordCount())));
            assertThat(loaded.getWordCount() * Long.SIZE).isLessThanOrEqualTo(14 * KEY_COUNT);
            assertThat(countMatches(loaded, 0)).isEqualTo(KEY_COUNT);
            assertThat(countMatches(loaded, KEY_COUNT)).isLessThan(KEY_COUNT / 100);
        }
    }
}
