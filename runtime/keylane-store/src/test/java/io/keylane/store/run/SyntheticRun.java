package io.keylane.store.run;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.store.StoreFixtures;
import io.keylane.store.disk.Checksums;
import io.keylane.store.disk.DataFile;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;

/**
 * A compact run of 25-byte entries that has only metadata. Its tables and filters are evenly spaced from {@code address} on,
 * so their checksums can be computed when they are read.
 */
public final class SyntheticRun {
    private static final int ENTRY_BYTES = 25;
    private static final int KEY_CLASS_COUNT = 2;

    private final long address;
    private final RunLayout layout;
    private final int salt;
    private final int tableCount;
    private final int sectionCount;
    private final byte[] blockIndex;
    private final Section.Layout filter;
    private final long tableStride;
    private final long filterStride;

    public SyntheticRun(long address, long dataBytes, RunLayout layout) {
        this.address = address;
        this.layout = layout;
        salt = Long.hashCode(address);
        tableCount = (int) (dataBytes / layout.tableBytes() / KEY_CLASS_COUNT + 1) * KEY_CLASS_COUNT;
        sectionCount =
                (int) (dataBytes / ENTRY_BYTES / layout.sectionKeyCount() / KEY_CLASS_COUNT + 1) * KEY_CLASS_COUNT;
        blockIndex = createIndex(layout.tableBytes() / layout.blockBytes(), 1, layout.blockBytes());
        filter = new Section.Layout(
                0,
                0,
                0,
                RibbonFilter.planWordCount((int) (dataBytes / ENTRY_BYTES / sectionCount)),
                RibbonFilter.PLANE_COUNT,
                0);
        tableStride = DataFile.roundToPages((long) layout.tableBytes() + blockIndex.length + Checksums.BYTES);
        filterStride = DataFile.roundToPages(filter.getDiskBytes());
    }

    /** The separators resemble the fraud job's: a card has about ten blocks. */
    private static byte[] createIndex(int partCount, int classCount, int partBytes) {
        SparseIndex.Builder index = new SparseIndex.Builder();
        for (int part = 0; part < partCount; part++) {
            byte[] key = StoreFixtures.toBytes((char) (1 + part * classCount / partCount) + "-card-"
                    + HexFormat.of().toHexDigits(part / 10 * 9973) + "e" + part % 10 + "00");
            index.addPart(key, 0, key.length, part * partBytes);
        }
        return index.buildIndex(partCount * partBytes);
    }

    /** Returns the address after the last filter, where the directory belongs. */
    public long getDirectoryAddress() {
        return getFilterAddress(sectionCount);
    }

    private long getFilterAddress(int section) {
        return address + tableCount * tableStride + section * filterStride;
    }

    public int getSalt() {
        return salt;
    }

    public byte[] encodeDirectory() {
        Table[] tables = new Table[tableCount];
        Arrays.setAll(
                tables,
                table -> new Table(
                        address + table * tableStride, layout.tableBytes(), blockIndex.length + Checksums.BYTES, 0));
        List<Section.Layout> sections = LongStream.range(0, sectionCount)
                .mapToObj(section -> new Section.Layout(
                        (int) (1 + section * KEY_CLASS_COUNT / sectionCount),
                        (int) (section * tableCount / sectionCount),
                        (int) (((section + 1) * tableCount - 1) / sectionCount),
                        filter.wordCount(),
                        filter.planeCount(),
                        getFilterAddress((int) section)))
                .toList();
        long dataBytes = (long) tableCount * layout.tableBytes();
        long entryCount = dataBytes / ENTRY_BYTES;
        long sampleCount = entryCount / KeySample.getWeight(0, 0, layout.sampleShift());
        // These times make the run a closed partition, which no merge reads.
        long[] expiries = LongStream.range(1000, 1017).toArray();
        ByteWriter writer = new ByteWriter();
        new RunDirectory(
                        tables,
                        createIndex(tableCount, KEY_CLASS_COUNT, 0),
                        sections,
                        createIndex(sectionCount, KEY_CLASS_COUNT, 0),
                        new long[(int) (sampleCount / BloomFilter.KEYS_PER_WORD + 2) & ~1],
                        layout.sampleShift(),
                        new RunStatistics(entryCount, 0, dataBytes, 0, expiries, 0, 1000, LargeValues.NONE),
                        new long[tableCount],
                        OptionalLong.of(0))
                .writeTo(writer);
        Checksums.appendChecksum(writer, 0, salt);
        return writer.toByteArray();
    }

    /** Turns the arbitrary {@code bytes} of a read at {@code readAddress} into an index or into planes. */
    public void completeRead(long readAddress, byte[] bytes, int length) {
        long offset = readAddress - getFilterAddress(0);
        if (offset < 0) {
            System.arraycopy(blockIndex, 0, bytes, 0, blockIndex.length);
            writeChecksum(
                    bytes,
                    0,
                    length,
                    Table.computeSalt(salt, (int) ((readAddress - address) / tableStride)) + layout.tableBytes());
            return;
        }
        int planeSalt = Section.computeSalt(salt, (int) (offset / filterStride))
                + (int) (offset % filterStride / filter.getArrayBytes());
        for (int start = 0; start < length; start += filter.getArrayBytes()) {
            writeChecksum(bytes, start, filter.getArrayBytes(), planeSalt++);
        }
    }

    private static void writeChecksum(byte[] bytes, int start, int length, int rangeSalt) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, start, length - Checksums.BYTES);
        ByteBuffer.wrap(bytes).putInt(start + length - Checksums.BYTES, (int) checksum.getValue() ^ rangeSalt);
    }
}
