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
    private final Memtable memtable = new Memtable(new ChunkPool(1024, Runnable::run), 0);
    private final ParsedSegment segment = new ParsedSegment(hasher);

    @Test
    void findsNewestCellsWhileHashIndexGrows() {
        for (int number = 0; number < 5000; number++) {
            appendEntry(createKey(number % 3000), number);
            assertThat(readCell(createKey(number % 3000))).isEqualTo(createCell(number));
            assertThat(readCell(createKey(-1 - number))).isEmpty();
        }
        for (int number = 2000; number < 5000; number++) {
            assertThat(readCell(createKey(number % 3000))).isEqualTo(createCell(number));
        }
    }

    @Test
    void findsNewestCellsOfKeysWithEqualHash() {
        long hash = 0x1234_5678_9abc_def0L;
        for (int number = 0; number < 60; number++) {
            byte[] entries = encodeEntry(createKey(number % 40), number);
            segment.parseEntries(entries);
            segment.hashes[0] = hash;
            memtable.appendSegment(entries, segment);
        }
        for (int number = 20; number < 60; number++) {
            assertThat(readCell(createKey(number % 40), hash)).isEqualTo(createCell(number));
        }
        assertThat(readCell(createKey(40), hash)).isEmpty();
    }

    @Test
    void sortsEntriesOfAllSizesAroundChunkSizeBetweenAppends() {
        for (int length = 990; length < 1040; length++) {
            byte[] key = new byte[length];
            appendEntry(key, 0);
            appendEntry(createKey(0), length);
            appendEntry(key, length);
            SortedCursor cursor = memtable.openCursor(key, Keys.EMPTY);
            assertThat(cursor.advance()).isTrue();
            assertThat(copyCell(cursor)).isEqualTo(createCell(length)).isEqualTo(readCell(key));
            assertThat(cursor.advance()).isTrue();
            assertThat(copyCell(cursor)).isEqualTo(createCell(length));
            assertThat(cursor.advance()).isFalse();
        }
    }

    @ParameterizedTest(name = "entryCount={0}, byteValueCount={1}")
    @CsvSource({"30,256", "300,2", "300,10", "300,200", "5000,16", "5000,70", "5000,256", "40000,3", "40000,45"})
    void returnsNewestEntriesInKeyOrder(int entryCount, int byteValueCount) {
        SplittableRandom random = new SplittableRandom(entryCount + byteValueCount);
        Map<byte[], byte[]> expectedCells = new TreeMap<>(Arrays::compareUnsigned);
        for (int number = 0; number < entryCount; number++) {
            byte[] key = new byte[random.nextInt(20)];
            for (int index = 0; index < key.length; index++) {
                key[index] = (byte) (37 * random.nextInt(byteValueCount));
            }
            appendEntry(key, number);
            expectedCells.put(key, createCell(number));
        }

        List<byte[]> cells = new ArrayList<>();
        for (SortedCursor cursor = memtable.openCursor(Keys.EMPTY, Keys.EMPTY); cursor.advance(); ) {
            cells.add(copyCell(cursor));
        }

        assertThat(cells.toArray()).isEqualTo(expectedCells.values().toArray());
        expectedCells.forEach((key, cell) -> assertThat(readCell(key)).isEqualTo(cell));
    }

    private static byte[] copyCell(SortedCursor cursor) {
        int offset = cursor.getCellOffset();
        return Arrays.copyOfRange(cursor.getCellArray(), offset, offset + cursor.getCellLength());
    }

    private void appendEntry(byte[] key, int value) {
        byte[] entries = encodeEntry(key, value);
        segment.parseEntries(entries);
        memtable.appendSegment(entries, segment);
    }

    private static byte[] encodeEntry(byte[] key, int value) {
        ByteWriter writer = new ByteWriter();
        Entries.writeKey(writer, key, 0, key.length);
        writer.writeBytes(createCell(value));
        return writer.toByteArray();
    }

    /** Returns an empty array if the memtable has no entry for {@code key}. */
    private byte[] readCell(byte[] key) {
        return readCell(key, hasher.hashKey(key, 0, key.length));
    }

    private byte[] readCell(byte[] key, long hash) {
        ByteWriter cells = new ByteWriter();
        memtable.readCell(hash, key, 0, key.length, cells, false);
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
