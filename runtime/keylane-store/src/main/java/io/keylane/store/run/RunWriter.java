package io.keylane.store.run;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.state.State;
import io.keylane.protocol.format.Entries;
import io.keylane.store.disk.Checksums;
import io.keylane.store.disk.DataFile;
import io.keylane.store.key.Keys;
import io.keylane.store.key.SortedCursor;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes one run from entries with ascending keys. It does not sync. Not thread-safe. */
public final class RunWriter {

    private final DataFile file;
    private final IndexCache indexes;
    private final RunLayout layout;
    private final ByteWriter buffer;
    private final int salt;
    private final long hashSeed;
    private final SectionWriter sections;
    private final List<Table> tables = new ArrayList<>();
    private final LongArrayList tableHashes = new LongArrayList();
    private final SparseIndex.Builder tableIndex = new SparseIndex.Builder();
    private final SparseIndex.Builder blockIndex = new SparseIndex.Builder();
    private final RunStatistics.Builder statistics = new RunStatistics.Builder();

    private byte[] previousKey = new byte[64];
    private int previousKeyLength;
    private int blockStart;
    private long tableHash;

    /** Leaves a sixteenth of a free extent to the table's index. */
    private long maxDataBytes;

    /** {@code buffer} and {@code hashBuffer} are scratch space that the caller may reuse for its next run. */
    public RunWriter(
            DataFile file,
            IndexCache indexes,
            RunLayout layout,
            int salt,
            long hashSeed,
            ByteWriter buffer,
            LongArrayList hashBuffer) {
        this.file = file;
        this.indexes = indexes;
        this.layout = layout;
        this.salt = salt;
        this.hashSeed = hashSeed;
        this.buffer = buffer;
        sections = new SectionWriter(file, salt, layout, hashBuffer);
        buffer.truncate(0);
    }

    /** Adds the current entry of {@code source}, whose key has {@code hash}, and returns the bytes that it takes. */
    public int addEntry(SortedCursor source, long hash, long expiry) {
        source.loadValue();
        int start = writeKey(source, hash, source.getCellLength());
        buffer.writeBytes(source.getCellArray(), source.getCellOffset(), source.getCellLength());
        statistics.addEntry(buffer.getSize() - start, expiry, false);
        return buffer.getSize() - start;
    }

    /** Adds to the estimate of the bytes in older runs that this run's entries replace. */
    public void addOverwrittenBytes(long byteCount) {
        statistics.addOverwrittenBytes(byteCount);
    }

    /** Adds to the estimate of the large values in older runs that this run's tombstones and smaller values hide. */
    public void addRemovedBytes(long byteCount) {
        statistics.addRemovedBytes(byteCount);
    }

    /** Adds a tombstone for the current key of {@code source}. */
    public void addTombstone(SortedCursor source, long hash) {
        int start = writeKey(source, hash, 1);
        Entries.writeAbsentCell(buffer);
        statistics.addEntry(buffer.getSize() - start, State.NO_EXPIRY, true);
    }

    /** Writes an entry up to its cell, and returns its offset in the buffer. */
    private int writeKey(SortedCursor source, long hash, int cellLength) {
        byte[] key = source.getKeyArray();
        int offset = source.getKeyOffset();
        int length = source.getKeyLength();
        int sharedLength = Keys.getCommonPrefixLength(previousKey, 0, previousKeyLength, key, offset, length);
        int size = buffer.getSize();
        // A table also ends where the first key byte changes, which keeps the common prefix of its index long.
        boolean isTableFull = size >= (sharedLength == 0 ? layout.minTableBytes() : layout.tableBytes())
                || (size > 0 && (long) size + length + cellLength > maxDataBytes);
        sections.addKey(key, offset, length, sharedLength, tables.size() + (isTableFull ? 1 : 0));
        sections.addHash(hash, cellLength);
        if (size == 0 || isTableFull || size - blockStart + cellLength > layout.blockBytes()) {
            // The separator is the shortest prefix of the key that is above the previous key.
            startBlock(key, offset, Math.min(length, sharedLength + 1), isTableFull);
            sharedLength = 0;
        }
        int start = buffer.getSize();
        writeHeader(sharedLength, length - sharedLength, cellLength);
        buffer.writeBytes(key, offset + sharedLength, length - sharedLength);
        if (length > previousKey.length) {
            previousKey = new byte[2 * length];
        }
        System.arraycopy(key, offset, previousKey, 0, length);
        previousKeyLength = length;
        return start;
    }

    private void writeHeader(int sharedLength, int suffixLength, int cellLength) {
        if ((sharedLength | suffixLength | cellLength) <= Byte.MAX_VALUE) {
            buffer.writeInt((sharedLength << 24) | (suffixLength << 16) | (cellLength << 8));
            buffer.truncate(buffer.getSize() - 1);
        } else {
            buffer.writeVarLong(sharedLength);
            buffer.writeVarLong(suffixLength);
            buffer.writeVarLong(cellLength);
        }
    }

    private void startBlock(byte[] separator, int offset, int length, boolean isTableFull) {
        if (isTableFull) {
            finishTable();
        }
        if (buffer.getSize() == 0) {
            tableIndex.addPart(separator, offset, length, 0);
            maxDataBytes = file.findMaxTableBytes() / 16 * 15;
        } else {
            finishBlock();
        }
        blockStart = buffer.getSize();
        blockIndex.addPart(separator, offset, length, blockStart);
    }

    private void finishBlock() {
        tableHash = Table.hashBlock(tableHash, buffer.getArray(), blockStart, buffer.getSize());
        Checksums.appendChecksum(buffer, blockStart, Table.computeSalt(salt, tables.size()) + blockStart);
    }

    private void finishTable() {
        finishBlock();
        int dataBytes = buffer.getSize();
        byte[] index = blockIndex.buildIndex(dataBytes);
        int indexBytes = index.length + Checksums.BYTES;
        Table table = new Table(
                file.allocateExtent((long) dataBytes + indexBytes),
                dataBytes,
                indexBytes,
                Table.computeSalt(salt, tables.size()));
        tables.add(table);
        tableHashes.add(tableHash);
        tableHash = 0;
        buffer.writeBytes(index);
        Checksums.appendChecksum(buffer, dataBytes, table.getSalt(dataBytes));
        file.writePages(table.address, buffer);
        if (!layout.isCompact()) {
            indexes.addIndex(table, index);
        }
        buffer.truncate(0);
    }

    /** Returns the run, or null if no entry was added. */
    public @Nullable Run finishRun(long startWatermark, long endWatermark) {
        if (buffer.getSize() == 0) {
            return null;
        }
        finishTable();
        RunDirectory directory = sections.createDirectory(
                tables.toArray(new Table[0]),
                tableIndex.buildIndex(0),
                statistics.build(startWatermark, endWatermark),
                tableHashes.toLongArray(),
                hashSeed);
        return Run.createRun(file, indexes, directory, salt, sections.getSmallFilters(), sections.getFilters(), buffer);
    }

    /** Frees what was written of a run that will not be finished. */
    public void abortRun() {
        Run.freeTables(file, indexes, tables);
        tables.clear();
        sections.freeExtents();
    }
}
