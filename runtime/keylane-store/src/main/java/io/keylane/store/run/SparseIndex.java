package io.keylane.store.run;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.store.key.Keys;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Finds the part (a block of a table, or a table of a run) that may hold a key. Part {@code i} holds the keys from
 * separator {@code i} on; the first separator is ignored. An index is one array, in memory as on disk:
 *
 * <pre>
 * part count n, prefix length (4 bytes each), the common prefix of the separators
 * n key words (8 bytes each): the start of each separator after the prefix
 * n + 1 pairs (4 bytes each): offset of the part, offset of the separator's tail
 * tails: the rest of each separator
 * </pre>
 */
final class SparseIndex {
    private static final VarHandle INT_VIEW = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONG_VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    private SparseIndex() {}

    static int getPartCount(byte[] index) {
        return (int) INT_VIEW.get(index, 0);
    }

    /** {@code part} may be the part count, which gives the end of the last part. */
    static int getPartOffset(byte[] index, int part) {
        return (int) INT_VIEW.get(index, getPairOffset(index, part));
    }

    static int getWordsOffset(byte[] index) {
        return HEADER_BYTES + getPrefixLength(index);
    }

    static long getWord(byte[] index, int wordsOffset, int part) {
        return (long) LONG_VIEW.get(index, wordsOffset + part * Long.BYTES);
    }

    /** Compares the start of the key with the common prefix of the separators. */
    static int compareToPrefix(byte[] index, byte[] key, int offset, int length) {
        int prefixLength = getPrefixLength(index);
        return Keys.compareKeys(key, offset, Math.min(length, prefixLength), index, HEADER_BYTES, prefixLength);
    }

    /** Requires a key that starts with the common prefix. */
    static long readKeyWord(byte[] index, byte[] key, int offset, int length) {
        return Keys.readWord(key, offset + getPrefixLength(index), offset + length);
    }

    /** Replaces the contents of {@code separator}. */
    static void copySeparator(byte[] index, int part, ByteWriter separator) {
        long word = getWord(index, getWordsOffset(index), part);
        int tailOffset = getTailOffset(index, part);
        separator.truncate(0);
        separator.writeBytes(index, HEADER_BYTES, getPrefixLength(index));
        separator.writeLong(word);
        separator.truncate(getPrefixLength(index) + Math.min(Keys.WORD_KEY_BYTES, (byte) word));
        separator.writeBytes(index, tailOffset, getTailOffset(index, part + 1) - tailOffset);
    }

    static int findPart(byte[] index, byte[] key, int offset, int length) {
        return findPart(index, 0, getPartCount(index) - 1, key, offset, length);
    }

    /** Returns the nearest of the parts from {@code firstPart} through {@code lastPart}. */
    static int findPart(byte[] index, int firstPart, int lastPart, byte[] key, int offset, int length) {
        int comparison = compareToPrefix(index, key, offset, length);
        if (comparison != 0) {
            return comparison < 0 ? firstPart : lastPart;
        }
        int prefixLength = getPrefixLength(index);
        int end = offset + length;
        long keyWord = readKeyWord(index, key, offset, length);
        int low = firstPart;
        for (int high = lastPart + 1; high - low > 1; ) {
            int middle = (low + high) >>> 1;
            long word = getWord(index, HEADER_BYTES + prefixLength, middle);
            boolean isAtOrAfter = (word == keyWord && Keys.hasTail(word))
                    ? compareTail(index, middle, key, offset + prefixLength + Keys.WORD_KEY_BYTES, end) <= 0
                    : word + Long.MIN_VALUE <= keyWord + Long.MIN_VALUE;
            if (isAtOrAfter) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private static int compareTail(byte[] index, int part, byte[] key, int offset, int end) {
        int tailOffset = getTailOffset(index, part);
        int tailEnd = getTailOffset(index, part + 1);
        return Keys.compareKeys(index, tailOffset, tailEnd - tailOffset, key, offset, end - offset);
    }

    private static int getTailOffset(byte[] index, int part) {
        return (int) INT_VIEW.get(index, getPairOffset(index, part) + Integer.BYTES);
    }

    private static int getPrefixLength(byte[] index) {
        return (int) INT_VIEW.get(index, Integer.BYTES);
    }

    private static int getPairOffset(byte[] index, int part) {
        return HEADER_BYTES + getPrefixLength(index) + (getPartCount(index) + part) * Long.BYTES;
    }

    /** Collects the separators of consecutive parts. */
    static final class Builder {
        private final ByteWriter separators = new ByteWriter();
        private final IntArrayList separatorEnds = new IntArrayList();
        private final IntArrayList partOffsets = new IntArrayList();

        void addPart(byte[] separator, int offset, int length, int partOffset) {
            if (!partOffsets.isEmpty()) {
                separators.writeBytes(separator, offset, length);
            }
            separatorEnds.add(separators.getSize());
            partOffsets.add(partOffset);
        }

        /** Returns the index of at least one part, and resets the builder. */
        byte[] buildIndex(int endOffset) {
            int partCount = partOffsets.size();
            byte[] keys = separators.getArray();
            int prefixLength = 0;
            if (partCount > 1) {
                int lastStart = separatorEnds.getInt(partCount - 2);
                prefixLength = Keys.getCommonPrefixLength(
                        keys, 0, separatorEnds.getInt(1), keys, lastStart, separators.getSize() - lastStart);
            }
            int tailsOffset = HEADER_BYTES + prefixLength + (2 * partCount + 1) * Long.BYTES;
            ByteWriter index = new ByteWriter(tailsOffset + separators.getSize());
            ByteWriter pairs = new ByteWriter((partCount + 1) * Long.BYTES);
            ByteWriter tails = new ByteWriter();
            index.writeInt(partCount);
            index.writeInt(prefixLength);
            index.writeBytes(keys, 0, prefixLength);
            for (int part = 0; part < partCount; part++) {
                int start = part == 0 ? 0 : separatorEnds.getInt(part - 1) + prefixLength;
                int end = separatorEnds.getInt(part);
                int tailStart = Math.min(end, start + Keys.WORD_KEY_BYTES);
                index.writeLong(Keys.readWord(keys, start, end));
                pairs.writeInt(partOffsets.getInt(part));
                pairs.writeInt(tailsOffset + tails.getSize());
                tails.writeBytes(keys, tailStart, end - tailStart);
            }
            pairs.writeInt(endOffset);
            pairs.writeInt(tailsOffset + tails.getSize());
            index.writeBytes(pairs.getArray(), 0, pairs.getSize());
            index.writeBytes(tails.getArray(), 0, tails.getSize());
            separators.truncate(0);
            separatorEnds.clear();
            partOffsets.clear();
            return index.toByteArray();
        }
    }
}
