package io.keylane.store.run;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.store.disk.Checksums;
import io.keylane.store.disk.DataFile;
import java.nio.ByteBuffer;

/** A Bloom filter in which all bits of a key are in two adjacent words, so that a query takes one cache miss. */
final class BloomFilter {
    /** The filter of a run whose filter is not in memory. */
    static final BloomFilter MATCH_ALL = new BloomFilter(new long[] {-1, -1}, 1);

    private static final int INDEX_BITS = 6;
    private static final int PAGE_WORD_COUNT = ((64 << 10) - Long.BYTES) / Long.BYTES;
    private static final int PAGE_BYTES = 64 << 10;

    private final long[] words;
    private final int blockCount;
    private final int bitsPerWord;
    private final int secondShift;
    private final int thirdShift;

    private BloomFilter(long[] words, int bitsPerWord) {
        this.words = words;
        this.bitsPerWord = bitsPerWord;
        blockCount = words.length / 2;
        // A shift of 0 selects the first bit again.
        secondShift = bitsPerWord >= 2 ? INDEX_BITS : 0;
        thirdShift = bitsPerWord >= 3 ? 2 * INDEX_BITS : 0;
    }

    static BloomFilter create(long maxKeyCount, double bitsPerKey) {
        int blockCount = (int) Math.min(1 << 29, (long) (maxKeyCount * bitsPerKey / (2 * Long.SIZE)) + 1);
        // With only five significant bits, the count can be halved repeatedly.
        int unit = Math.max(1, Integer.highestOneBit(blockCount) >>> 4);
        return new BloomFilter(new long[2 * (blockCount / unit * unit)], bitsPerKey < 5 ? 1 : bitsPerKey < 9 ? 2 : 3);
    }

    void addHash(long hash) {
        int index = getWordIndex(hash);
        words[index] |= getMask(hash);
        words[index + 1] |= getMask(hash >>> (3 * INDEX_BITS));
    }

    /** Returns zero if the key may be present. It has no branch, so that consecutive queries overlap. */
    long getMissingBits(long hash) {
        int index = getWordIndex(hash);
        return (getMask(hash) & ~words[index]) | (getMask(hash >>> (3 * INDEX_BITS)) & ~words[index + 1]);
    }

    /** Loads the words at a {@link #getWordIndex word index} into the CPU cache. The caller must consume the result. */
    long prefetchWords(int index) {
        return words[index] + words[index + 1];
    }

    int getWordIndex(long hash) {
        return 2 * (int) (((hash >>> Integer.SIZE) * blockCount) >>> Integer.SIZE);
    }

    private long getMask(long bits) {
        return (1L << bits) | (1L << (bits >>> secondShift)) | (1L << (bits >>> thirdShift));
    }

    /** Returns a filter of the same keys that is halved for as long as it keeps {@code minBitCount} bits. */
    BloomFilter shrinkTo(double minBitCount) {
        if (blockCount % 2 != 0 || (double) blockCount * Long.SIZE < minBitCount) {
            return this;
        }
        long[] folded = new long[blockCount];
        for (int index = 0; index < folded.length; index += 2) {
            folded[index] = words[2 * index] | words[2 * index + 2];
            folded[index + 1] = words[2 * index + 1] | words[2 * index + 3];
        }
        return new BloomFilter(folded, bitsPerWord).shrinkTo(minBitCount);
    }

    int getWordCount() {
        return words.length;
    }

    int getBitsPerWord() {
        return bitsPerWord;
    }

    /** On disk, a filter is a sequence of pages, each with its words and a checksum. */
    static long getDiskBytes(int wordCount) {
        long fullPageCount = (wordCount - 1L) / PAGE_WORD_COUNT;
        return fullPageCount * PAGE_BYTES
                + (wordCount - fullPageCount * PAGE_WORD_COUNT) * Long.BYTES
                + Checksums.BYTES;
    }

    void writeTo(DataFile file, long address, int salt, ByteWriter buffer) {
        for (int start = 0, page = 0; start < words.length; start += PAGE_WORD_COUNT, page++) {
            buffer.truncate(0);
            for (int index = start; index < Math.min(words.length, start + PAGE_WORD_COUNT); index++) {
                buffer.writeLong(words[index]);
            }
            Checksums.appendChecksum(buffer, 0, salt + page);
            file.writePages(address + (long) page * PAGE_BYTES, buffer);
        }
    }

    static BloomFilter readFrom(DataFile file, long address, int salt, int wordCount, int bitsPerWord) {
        long[] words = new long[wordCount];
        for (int start = 0, page = 0; start < wordCount; start += PAGE_WORD_COUNT, page++) {
            int count = Math.min(PAGE_WORD_COUNT, wordCount - start);
            byte[] bytes = file.readVerifiedBytes(
                    address + (long) page * PAGE_BYTES, count * Long.BYTES + Checksums.BYTES, salt + page);
            ByteBuffer.wrap(bytes).asLongBuffer().get(words, start, count);
        }
        return new BloomFilter(words, bitsPerWord);
    }
}
