package io.keylane.store.run;

import io.keylane.store.key.SortedCursor;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Iterates over a run. Unless it starts at the first key, its first read is one block, and each further read is larger, up to a limit. */
final class RunCursor extends SortedCursor {
    private static final int MAX_READ_BYTES = 96 << 10;

    private final Run run;
    private final BlockReader blocks = new BlockReader();

    private byte @Nullable [] lowerBound;
    private int tableNumber;
    private byte[] index;
    private int nextBlock;

    /** The range of the current table that is in the buffer. */
    private int bufferStart;

    private int bufferEnd;
    private int readAheadBytes;

    RunCursor(Run run, byte[] fromKey) {
        this.run = run;
        lowerBound = fromKey;
        keyArray = new byte[64];
        readAheadBytes = fromKey.length == 0 ? MAX_READ_BYTES : 0;
        tableNumber = SparseIndex.findPart(run.tableIndex, fromKey, 0, fromKey.length);
        index = run.indexes.getIndex(run.tables[tableNumber]);
        nextBlock = SparseIndex.findPart(index, fromKey, 0, fromKey.length);
    }

    @Override
    public boolean advance() {
        while (blocks.readEntry() || (openNextBlock() && blocks.readEntry())) {
            keyLength = blocks.sharedLength + blocks.suffixLength;
            if (keyLength > keyArray.length) {
                keyArray = Arrays.copyOf(keyArray, 2 * keyLength);
            }
            System.arraycopy(cellArray, blocks.suffixOffset, keyArray, blocks.sharedLength, blocks.suffixLength);
            cellOffset = blocks.suffixOffset + blocks.suffixLength;
            cellLength = blocks.cellLength;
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

    private boolean openNextBlock() {
        if (nextBlock == SparseIndex.getPartCount(index)) {
            if (tableNumber + 1 == run.tables.length) {
                return false;
            }
            index = run.indexes.getIndex(run.tables[++tableNumber]);
            nextBlock = 0;
            bufferEnd = 0;
        }
        Table table = run.tables[tableNumber];
        int start = SparseIndex.getPartOffset(index, nextBlock);
        int end = SparseIndex.getPartOffset(index, ++nextBlock);
        if (end > bufferEnd) {
            bufferStart = start;
            bufferEnd = Math.max(end, Math.min(table.dataBytes, start + readAheadBytes));
            blocks.readRange(run.file, table, bufferStart, bufferEnd);
            cellArray = blocks.buffer;
            readAheadBytes = Math.min(MAX_READ_BYTES / 4, bufferEnd - bufferStart + readAheadBytes) * 4;
        }
        blocks.openBlock(table, start, end, start - bufferStart);
        return true;
    }
}
