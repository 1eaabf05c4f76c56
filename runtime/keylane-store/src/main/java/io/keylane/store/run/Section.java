package io.keylane.store.run;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.store.disk.Checksums;
import io.keylane.store.memory.PagePool;
import io.keylane.store.memory.PagedBytes;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive keys of a run that share a filter. They have one key class, which is their first byte. States differ in
 * that byte and in how often absent keys are read, so each class gets filters of its own size.
 *
 * <p>A section has a {@link BloomFilter} on the heap, or a {@link RibbonFilter} outside it. Its <i>level</i> counts the
 * doublings of the former or the planes of the latter that are in memory; level 0 matches every key.
 */
final class Section {
    /** First key bytes from this number minus one on share the last class. */
    static final int KEY_CLASS_COUNT = 16;

    /**
     * What the run's directory stores.
     *
     * @param wordCount of the Bloom filter, or of one plane
     * @param planeCount 0 for a Bloom filter
     * @param address of the filter's own extent, if it has one
     */
    record Layout(int keyClass, int firstTable, int lastTable, int wordCount, int planeCount, long address) {
        Layout withAddress(long newAddress) {
            return new Layout(keyClass, firstTable, lastTable, wordCount, planeCount, newAddress);
        }

        /** A small filter follows the run's directory in its extent. */
        boolean hasOwnExtent() {
            return wordCount * getArrayCount() > BloomFilter.MAX_SMALL_WORD_COUNT;
        }

        /** Verifies the filter at {@code offset}. Each array of words has a checksum, whose salt includes its number. */
        void verifyFilter(byte[] bytes, int offset, int salt) {
            for (int number = 0; number < getArrayCount(); number++) {
                Checksums.verifyChecksum(
                        bytes, offset + number * getArrayBytes(), getArrayBytes(), salt + number, address);
            }
        }

        int getDiskBytes() {
            return getArrayCount() * getArrayBytes();
        }

        private int getArrayCount() {
            return Math.max(1, planeCount);
        }

        int getArrayBytes() {
            return wordCount * Long.BYTES + Checksums.BYTES;
        }

        void writeTo(ByteWriter writer) {
            writer.writeVarLong(keyClass);
            writer.writeVarLong(firstTable);
            writer.writeVarLong(lastTable);
            writer.writeVarLong(wordCount);
            writer.writeVarLong(planeCount);
            writer.writeVarLong(address);
        }

        static Layout readFrom(ByteReader reader, boolean isVersion3) {
            return new Layout(
                    reader.readVarInt(),
                    reader.readVarInt(),
                    reader.readVarInt(),
                    reader.readVarInt(),
                    isVersion3 ? 0 : reader.readVarInt(),
                    reader.readVarLong());
        }
    }

    final Layout layout;
    final long filterAddress;
    final int salt;

    /** This copy saves a query one cache miss. */
    final int wholeWordCount;

    private int residentWordCount;
    private volatile long[] filter = BloomFilter.MATCH_ALL;

    private volatile @Nullable PagedBytes planes;

    /** Only the thread that loads filters uses this. */
    boolean isFilterUnreadable;

    Section(Layout layout, long filterAddress, int salt) {
        this.layout = layout;
        wholeWordCount = layout.wordCount();
        this.filterAddress = filterAddress;
        this.salt = salt;
    }

    static int getKeyClass(byte[] key, int offset, int length) {
        return length == 0 ? 0 : Math.min(key[offset] & 0xff, KEY_CLASS_COUNT - 1);
    }

    static int computeSalt(int runSalt, int sectionNumber) {
        return ~Table.computeSalt(runSalt, sectionNumber);
    }

    long[] getFilter() {
        return filter;
    }

    /** Once the run is registered, only the {@link FilterCache} calls this. */
    void setFilter(long[] words) {
        residentWordCount = words == BloomFilter.MATCH_ALL ? 0 : words.length;
        filter = words;
    }

    int getResidentWordCount() {
        return residentWordCount;
    }

    /** The caller is in a read epoch. */
    boolean mayContainHash(long hash) {
        PagedBytes residentPlanes = planes;
        return residentPlanes == null
                ? BloomFilter.mayContainHash(filter, hash)
                : RibbonFilter.mayContainHash(residentPlanes, wholeWordCount, hash);
    }

    @Nullable
    PagedBytes getPlanes() {
        return planes;
    }

    int getLevel() {
        PagedBytes residentPlanes = planes;
        if (residentPlanes != null) {
            return residentPlanes.getLength() / (wholeWordCount * Long.BYTES);
        }
        return residentWordCount == 0
                ? 0
                : BloomFilter.MAX_LEVEL - Integer.numberOfTrailingZeros(wholeWordCount / residentWordCount);
    }

    /** Copies the next plane from {@code bytes}, and returns false if {@code pool} is exhausted. */
    boolean tryAddPlane(PagePool pool, byte[] bytes, int offset) {
        PagedBytes newPlanes = Objects.requireNonNullElseGet(planes, () -> new PagedBytes(pool))
                .tryAppendBytes(bytes, offset, wholeWordCount * Long.BYTES);
        if (newPlanes != null) {
            planes = newPlanes;
        }
        return newPlanes != null;
    }

    void limitPlanes(int planeCount) {
        PagedBytes residentPlanes = planes;
        if (residentPlanes != null && planeCount < getLevel()) {
            residentPlanes.truncateBytes(
                    planeCount * wholeWordCount * Long.BYTES, prefix -> planes = planeCount == 0 ? null : prefix);
        }
    }
}
