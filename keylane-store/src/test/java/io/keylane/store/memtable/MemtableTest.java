package io.keylane.store.memtable;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.format.Entries;
import io.keylane.store.key.KeyHasher;
import io.keylane.store.key.Keys;
import io.keylane.store.key.SortedCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class MemtableTest {
    private static final long EXPIRY = 1;

    private final KeyHasher hasher = new KeyHasher(1);
    private final Memtable memtable = new Memtable(new ChunkPool(1024), Memtable.Size.ZERO);
    private final ParsedSegment segment = new ParsedSegment(hasher);

    @Test
    void buildsHashIndexOnlyAfterManyLookups() {
        for (int number = 0; number < 100; number++) {
            appendEntry(createKey(number), number);
        }
        assertThat(readCell(createKey(7))).isEqualTo(createCell(7));
        appendEntry(createKey(7), 100);
        assertThat(memtable.getSize().hashCount()).isZero();

        buildHashIndex();

        assertThat(memtable.getSize().hashCount()).isEqualTo(101);
        assertThat(readCell(createKey(7))).isEqualTo(createCell(100));
    }

    @Test
    void distinguishesKeysWithEqualHashBits() {
        List<byte[]> keys = findCollidingKeys();
        appendEntry(keys.get(0), 1);
        assertThat(readCell(keys.get(1))).isEmpty();
        buildHashIndex();
        assertThat(readCell(keys.get(1))).isEmpty();

        appendEntry(keys.get(0), 2);
        appendEntry(keys.get(1), 3);

        assertThat(readCell(keys.get(0))).isEqualTo(createCell(2));
        assertThat(readCell(keys.get(1))).isEqualTo(createCell(3));
    }

    @ParameterizedTest(name = "entryCount={0}, byteValueCount={1}")
    @CsvSource({"30,256", "300,2", "300,10", "300,200", "5000,16", "5000,70", "5000,256", "40000,3", "40000,45"})
    void returnsNewestEntriesInKeyOrder(int entryCount, int byteValueCount) {
        SplittableRandom random = new SplittableRandom(entryCount + byteValueCount);
        Map<byte[], byte[]> expectedCells = new TreeMap<>(Arrays::compareUnsigned);
        for (int number = 0; number < entryCount; number++) {
            byte[] key = new byte[random.nextInt(20)];
            for (int index = 1; index < key.length; index++) {
                key[index] = (byte) (37 * random.nextInt(byteValueCount));
            }
            appendEntry(key, number);
            expectedCells.put(key, createCell(number));
        }

        List<byte[]> cells = new ArrayList<>();
        for (SortedCursor cursor = memtable.openCursor(Keys.EMPTY, Keys.EMPTY); cursor.advance(); ) {
            int offset = cursor.getCellOffset();
            cells.add(Arrays.copyOfRange(cursor.getCellArray(), offset, offset + cursor.getCellLength()));
        }

        assertThat(cells.toArray()).isEqualTo(expectedCells.values().toArray());
        assertThat(memtable.countKeys()).isEqualTo(expectedCells.size());
    }

    private void buildHashIndex() {
        for (int number = 0; number < 1000; number++) {
            assertThat(readCell(createKey(-1))).isEmpty();
        }
        appendEntry(createKey(-2), 0);
        assertThat(memtable.getSize().hashCount()).isPositive();
    }

    private List<byte[]> findCollidingKeys() {
        Map<Long, byte[]> keysByHash = new HashMap<>();
        for (int number = 0; ; number++) {
            byte[] key = createKey(number);
            byte[] otherKey = keysByHash.put(hasher.hashKey(key, 0, key.length) & AppendOrder.HASH_MASK, key);
            if (otherKey != null) {
                return List.of(otherKey, key);
            }
        }
    }

    private void appendEntry(byte[] key, int value) {
        ByteWriter writer = new ByteWriter();
        Entries.writeKey(writer, key, 0, key.length);
        writer.writeBytes(createCell(value));
        byte[] entries = writer.toByteArray();
        segment.parseEntries(entries);
        memtable.appendSegment(entries, segment);
    }

    /** Returns an empty array if the memtable has no entry for {@code key}. */
    private byte[] readCell(byte[] key) {
        ByteWriter cells = new ByteWriter();
        memtable.readCell(hasher.hashKey(key, 0, key.length), key, 0, key.length, cells);
        return cells.toByteArray();
    }

    private static byte[] createKey(int number) {
        return ("key-" + number).getBytes(UTF_8);
    }

    private static byte[] createCell(int value) {
        byte[] bytes = Integer.toString(value).getBytes(UTF_8);
        ByteWriter writer = new ByteWriter();
        Entries.writeCell(writer, bytes, 0, bytes.length, EXPIRY);
        return writer.toByteArray();
    }
}
