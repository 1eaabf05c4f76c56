package io.keylane.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.connector.ConnectorException;
import io.keylane.kafka.KeyIndex.Location;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyIndexTest {
    private static final int MIN_CAPACITY = 8;

    private final long[] startOffsets = new long[3];

    @TempDir
    Path directory;

    @Test
    void findsNextRecordOfEachPartitionInAllSegments() {
        var random = new Random(1);
        Map<Byte, List<Location>> locationsByKey = new HashMap<>();
        long[] endOffsets = new long[startOffsets.length];
        try (var index = new KeyIndex(directory, partition -> startOffsets[partition])) {
            for (int step = 0; step < 5000; step++) {
                byte key = (byte) random.nextInt(40);
                int partition = random.nextInt(startOffsets.length);
                var added = new Location(partition, endOffsets[partition]++, random.nextLong());
                index.addRecord(new byte[] {key}, added, MIN_CAPACITY);
                locationsByKey.computeIfAbsent(key, unused -> new ArrayList<>()).add(added);
                if (random.nextInt(50) == 0) {
                    startOffsets[partition] += random.nextLong(endOffsets[partition] - startOffsets[partition] + 1);
                }

                Map<Integer, Location> expected = new HashMap<>();
                locationsByKey.get(key).stream()
                        .filter(location -> location.offset() >= startOffsets[location.partition()])
                        .forEach(location -> expected.putIfAbsent(location.partition(), location));
                assertThat(index.findNextRecords(new byte[] {key})).isEqualTo(expected);
            }
            assertThat(directory).isEmptyDirectory();
        }
    }

    @Test
    void needsDirectoryOnlyForRecordsThatAreNotPassed() {
        Path missingDirectory = directory.resolve("missing");
        try (var index = new KeyIndex(missingDirectory, partition -> startOffsets[partition])) {
            for (long offset = 0; offset < 100 * MIN_CAPACITY; offset++) {
                startOffsets[0] = Math.min(offset, 98 * MIN_CAPACITY);
                index.addRecord(new byte[1], new Location(0, offset, 0), MIN_CAPACITY);
            }

            assertThatThrownBy(() -> index.addRecord(new byte[1], new Location(1, 0, 0), MIN_CAPACITY))
                    .isInstanceOf(ConnectorException.class)
                    .hasMessageContaining("java.io.tmpdir=" + missingDirectory);
        }
    }

    @Test
    void refusesFileThatCouldFillDisk() {
        assertThatThrownBy(() -> new IndexStorage.InFile(directory, 1L << 55))
                .isInstanceOf(ConnectorException.class)
                .hasMessageContaining("free bytes");
    }
}
