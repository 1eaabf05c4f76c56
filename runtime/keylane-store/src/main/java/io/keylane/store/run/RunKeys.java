package io.keylane.store.run;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.store.key.Keys;
import java.util.Arrays;

/** Estimates positions in a run from its indexes. */
public final class RunKeys {
    private RunKeys() {}

    /** Returns a key below {@code toKey}: the start of a block at most {@code blockCount} blocks before the one that may hold it. */
    public static byte[] findEarlierKey(Run run, byte[] toKey, int blockCount) {
        for (int table = SparseIndex.findPart(run.tableIndex, toKey, 0, toKey.length); table >= 0; table--) {
            byte[] blockIndex = run.indexes.getIndex(run.tables[table]);
            int block = SparseIndex.findPart(blockIndex, toKey, 0, toKey.length) - blockCount;
            byte[] key = block > 0 ? getSeparator(blockIndex, block) : getSeparator(run.tableIndex, table);
            if (Arrays.compareUnsigned(key, toKey) < 0) {
                return key;
            }
        }
        return Keys.EMPTY;
    }

    private static byte[] getSeparator(byte[] index, int part) {
        ByteWriter separator = new ByteWriter();
        if (part > 0) {
            SparseIndex.copySeparator(index, part, separator);
        }
        return separator.toByteArray();
    }
}
