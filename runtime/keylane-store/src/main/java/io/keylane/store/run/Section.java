package io.keylane.store.run;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.store.disk.Checksums;

/**
 * Consecutive keys of a run that share a filter. They have one key class, which is their first byte. States differ in
 * that byte and in how often absent keys are read, so the {@link FilterCache} sizes each section's filter separately.
 */
final class Section {
    /** First key bytes from this number minus one on share the last class. */
    static final int KEY_CLASS_COUNT = 16;

    /** What the run's directory stores. {@code address} is that of the filter's own extent, if it has one. */
    record Layout(int keyClass, int firstTable, int lastTable, int wordCount, long address) {
        /** A small filter follows the run's directory in its extent. */
        static boolean needsOwnExtent(int wordCount) {
            return wordCount > BloomFilter.MAX_SMALL_WORD_COUNT;
        }

        boolean hasOwnExtent() {
            return needsOwnExtent(wordCount);
        }

        int getDiskBytes() {
            return wordCount * Long.BYTES + Checksums.BYTES;
        }

        void writeTo(ByteWriter writer) {
            writer.writeVarLong(keyClass);
            writer.writeVarLong(firstTable);
            writer.writeVarLong(lastTable);
            writer.writeVarLong(wordCount);
            writer.writeVarLong(address);
        }

        static Layout readFrom(ByteReader reader) {
            return new Layout(
                    reader.readVarInt(),
                    reader.readVarInt(),
                    reader.readVarInt(),
                    reader.readVarInt(),
                    reader.readVarLong());
        }
    }

    final Layout layout;
    final long filterAddress;
    final int salt;

    /** Balancing visits every section, and these copies save it two cache misses for each. */
    final int wholeWordCount;

    private int residentWordCount;
    private volatile long[] filter = BloomFilter.MATCH_ALL;

    /** A sample of the queries for absent keys since the last balancing. A hint, so races are harmless. */
    int absentQueryCount;

    /** The {@link FilterCache} guards these. */
    float averageAbsentQueryCount;

    int averagedRoundCount;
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
}
