package io.keylane.engine.keyed;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.engine.cache.StateCache;
import io.keylane.protocol.format.Entries;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Keeps the last entry of each key in a list of buffers. It needs 8 bytes per entry, and no copy of the buffers. */
final class EntryDeduplicator {
    private final List<ByteWriter> chunks;

    /** The position of each chunk in their concatenation. None is empty, except possibly the last. */
    private final int[] chunkStarts;

    private EntryDeduplicator(List<ByteWriter> chunks) {
        this.chunks = chunks;
        chunkStarts = new int[chunks.size()];
        for (int index = 1; index < chunkStarts.length; index++) {
            chunkStarts[index] = chunkStarts[index - 1] + chunks.get(index - 1).getSize();
        }
    }

    /** Returns the number of removed entries. Only the last of {@code chunks} may be empty. */
    static int removeOverwrittenEntries(List<ByteWriter> chunks, int entryCount) {
        EntryDeduplicator deduplicator = new EntryDeduplicator(chunks);
        BitSet overwrittenPositions = deduplicator.findOverwrittenPositions(entryCount);
        for (int index = 0; index < chunks.size(); index++) {
            ByteWriter chunk = chunks.get(index);
            byte[] bytes = chunk.getArray();
            int size = 0;
            for (int offset = 0; offset < chunk.getSize(); ) {
                int end = Entries.findEntryEnd(bytes, offset);
                if (!overwrittenPositions.get(deduplicator.chunkStarts[index] + offset)) {
                    System.arraycopy(bytes, offset, bytes, size, end - offset);
                    size += end - offset;
                }
                offset = end;
            }
            chunk.truncate(size);
        }
        return overwrittenPositions.cardinality();
    }

    private BitSet findOverwrittenPositions(int entryCount) {
        long[] hashedPositions = new long[entryCount];
        for (int index = 0, chunkIndex = 0; chunkIndex < chunks.size(); chunkIndex++) {
            byte[] bytes = chunks.get(chunkIndex).getArray();
            for (int offset = 0;
                    offset < chunks.get(chunkIndex).getSize();
                    offset = Entries.findEntryEnd(bytes, offset)) {
                long hash = StateCache.hashKey(
                        bytes, Entries.getKeyOffset(bytes, offset), Entries.getKeyLength(bytes, offset));
                hashedPositions[index++] = hash << Integer.SIZE | (chunkStarts[chunkIndex] + offset);
            }
        }
        Arrays.sort(hashedPositions);
        BitSet overwrittenPositions = new BitSet();
        for (int index = 0; index < entryCount; index++) {
            long hash = hashedPositions[index] >>> Integer.SIZE;
            for (int later = index + 1;
                    later < entryCount && hashedPositions[later] >>> Integer.SIZE == hash;
                    later++) {
                if (getKey((int) hashedPositions[index]).equals(getKey((int) hashedPositions[later]))) {
                    overwrittenPositions.set((int) hashedPositions[index]);
                    break;
                }
            }
        }
        return overwrittenPositions;
    }

    private ByteBuffer getKey(int position) {
        int found = Arrays.binarySearch(chunkStarts, position);
        int chunkIndex = found >= 0 ? found : -found - 2;
        byte[] bytes = chunks.get(chunkIndex).getArray();
        int offset = position - chunkStarts[chunkIndex];
        return ByteBuffer.wrap(bytes, Entries.getKeyOffset(bytes, offset), Entries.getKeyLength(bytes, offset));
    }
}
