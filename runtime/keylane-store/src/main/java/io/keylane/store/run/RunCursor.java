package io.keylane.store.run;

import io.keylane.store.disk.Checksums;
import io.keylane.store.disk.RangeBatch;
import io.keylane.store.key.Keys;
import io.keylane.store.key.SortedCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Iterates over a run. Unless it starts at the first key, its first read is one block, and each further read is larger, up to a limit. */
public final class RunCursor extends SortedCursor {
    private static final int MAX_READ_BYTES = 96 << 10;

    /** Only a table with a large value exceeds this. */
    private static final int MAX_WHOLE_TABLE_BYTES = 2 << 20;

    private final Run run;
    private final BlockReader blocks = new BlockReader();

    private byte @Nullable [] lowerBound;
    private int tableNumber;
    private byte[] index = Keys.EMPTY;
    private int nextBlock;

    /** The range of the current table that is in the buffer. */
    private int bufferStart;

    private int bufferEnd;
    private int readAheadBytes;
    private boolean readsWholeTables;
    private boolean isValueDeferred;
    private long blockBytes;

    private RunCursor(Run run, byte[] fromKey) {
        this.run = run;
        lowerBound = fromKey;
        keyArray = new byte[64];
        readAheadBytes = fromKey.length == 0 ? MAX_READ_BYTES : 0;
        tableNumber = SparseIndex.findPart(run.tableIndex, fromKey, 0, fromKey.length);
    }

    /**
     * Opens a cursor on each run that may have keys in the range, in the order of {@code runs}. Their first blocks are
     * read in one batch. An empty {@code toKey} means no upper bound, and the cursors do not stop at it.
     */
    public static List<RunCursor> openCursors(Run[] runs, byte[] fromKey, byte[] toKey) {
        int firstClass = Section.getKeyClass(fromKey, 0, fromKey.length);
        int lastClass = toKey.length == 0 ? Section.KEY_CLASS_COUNT - 1 : Section.getKeyClass(toKey, 0, toKey.length);
        List<RunCursor> cursors = Arrays.stream(runs)
                .filter(run -> IntStream.rangeClosed(firstClass, lastClass).anyMatch(run::hasKeyClass))
                .map(run -> new RunCursor(run, fromKey))
                .toList();
        if (cursors.isEmpty()) {
            return cursors;
        }
        Table[] tables = cursors.stream()
                .map(cursor -> cursor.run.tables[cursor.tableNumber])
                .toArray(Table[]::new);
        byte[][] indexes = runs[0].indexes.getIndexes(tables);
        RangeBatch ranges = new RangeBatch(tables.length);
        List<RunCursor> readingCursors = new ArrayList<>(tables.length);
        for (int number = 0; number < tables.length; number++) {
            RunCursor cursor = cursors.get(number);
            cursor.seekInIndex(indexes[number], fromKey);
            if (!cursor.isNextBlockLarge()) {
                cursor.planRead();
                ranges.addRange(tables[number], cursor.bufferStart, cursor.bufferEnd - cursor.bufferStart);
                readingCursors.add(cursor);
            }
        }
        runs[0].file.readRanges(
                ranges, (range, length) -> readingCursors.get(range).blocks.prepareBuffer(length));
        return cursors;
    }

    /** Returns a cursor over all entries, which has read nothing yet. It caches only the indexes of tables with large values. */
    public static RunCursor openCursor(Run run) {
        RunCursor cursor = new RunCursor(run, Keys.EMPTY);
        cursor.tableNumber = -1;
        cursor.readsWholeTables = true;
        return cursor;
    }

    public Run getRun() {
        return run;
    }

    /** Returns the stored size of the blocks that the cursor has entered. */
    public long getBlockBytes() {
        return blockBytes;
    }

    /**
     * Moves to the entry of {@code key} without reading the blocks before it, and returns whether there is one. The
     * keys of consecutive calls ascend, and no other method has moved the cursor.
     */
    public boolean seekKey(byte[] key) {
        int table = SparseIndex.findPart(run.tableIndex, key, 0, key.length);
        if (table != tableNumber) {
            tableNumber = table;
            readsWholeTables = false;
            openTable(run.tables[table]);
        }
        int block = SparseIndex.findPart(index, key, 0, key.length);
        if (block >= nextBlock) {
            nextBlock = block;
            readAheadBytes = 0;
            openNextBlock();
            readEntry();
        }
        int order = compareKeyTo(key, 0, key.length);
        while (order < 0 && readEntry()) {
            order = compareKeyTo(key, 0, key.length);
        }
        return order == 0;
    }

    private void seekInIndex(byte[] blockIndex, byte[] fromKey) {
        index = blockIndex;
        nextBlock = SparseIndex.findPart(index, fromKey, 0, fromKey.length);
    }

    private boolean isNextBlockLarge() {
        return SparseIndex.getPartOffset(index, nextBlock + 1) - SparseIndex.getPartOffset(index, nextBlock)
                >= LargeBlockHeads.MIN_BLOCK_BYTES;
    }

    /** Sets the range of the buffer to the next block and the read-ahead. */
    private void planRead() {
        bufferStart = SparseIndex.getPartOffset(index, nextBlock);
        bufferEnd = Math.max(
                SparseIndex.getPartOffset(index, nextBlock + 1),
                Math.min(run.tables[tableNumber].dataBytes, bufferStart + readAheadBytes));
        readAheadBytes = Math.min(MAX_READ_BYTES / 4, bufferEnd - bufferStart + readAheadBytes) * 4;
    }

    @Override
    public boolean advance() {
        while (readEntry() || (openNextBlock() && readEntry())) {
            if (lowerBound == null) {
                return true;
            }
            if (compareKeyTo(lowerBound, 0, lowerBound.length) >= 0) {
                lowerBound = null;
                return true;
            }
        }
        return false;
    }

    /** Moves to the next entry of the open block, and returns whether there is one. */
    private boolean readEntry() {
        if (!blocks.readEntry()) {
            return false;
        }
        keyLength = blocks.sharedLength + blocks.suffixLength;
        if (keyLength > keyArray.length) {
            keyArray = Arrays.copyOf(keyArray, 2 * keyLength);
        }
        System.arraycopy(cellArray, blocks.suffixOffset, keyArray, blocks.sharedLength, blocks.suffixLength);
        cellOffset = blocks.suffixOffset + blocks.suffixLength;
        cellLength = blocks.cellLength;
        return true;
    }

    @Override
    public void loadValue() {
        if (isValueDeferred) {
            Table table = run.tables[tableNumber];
            int start = SparseIndex.getPartOffset(index, nextBlock - 1);
            byte[] block = new byte[SparseIndex.getPartOffset(index, nextBlock) - start];
            run.file.readBytes(table, start, block, block.length);
            Checksums.verifyChecksum(block, 0, block.length, table.getSalt(start), table.address + start);
            cellArray = block;
            isValueDeferred = false;
        }
    }

    private void openTable(Table table) {
        nextBlock = 0;
        bufferStart = 0;
        if (readsWholeTables && table.cachedIndex == null && table.byteCount <= MAX_WHOLE_TABLE_BYTES) {
            blocks.readRange(run.file, table, 0, table.byteCount);
            index = table.extractIndex(blocks.buffer);
            bufferEnd = table.dataBytes;
        } else {
            index = run.indexes.getIndex(table);
            bufferEnd = 0;
        }
    }

    private boolean openNextBlock() {
        // Releases a loaded value.
        cellArray = Keys.EMPTY;
        isValueDeferred = false;
        if (tableNumber < 0 || nextBlock == SparseIndex.getPartCount(index)) {
            if (tableNumber + 1 == run.tables.length) {
                return false;
            }
            openTable(run.tables[++tableNumber]);
        }
        Table table = run.tables[tableNumber];
        int start = SparseIndex.getPartOffset(index, nextBlock);
        int end = SparseIndex.getPartOffset(index, nextBlock + 1);
        byte[] head = end > bufferEnd && isNextBlockLarge()
                ? run.indexes.largeBlockHeads.getHead(table, start, end)
                : Keys.EMPTY;
        isValueDeferred = head.length > 0;
        if (isValueDeferred) {
            blocks.openHead(head);
        } else {
            if (end > bufferEnd) {
                planRead();
                blocks.readRange(run.file, table, bufferStart, bufferEnd);
            }
            blocks.openBlock(table, start, end, start - bufferStart);
        }
        nextBlock++;
        blockBytes += end - start;
        cellArray = blocks.buffer;
        return true;
    }
}
