package io.keylane.store.run;

import io.keylane.api.serialization.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;

/**
 * Operations on a Bloom filter, which is an array of words. A key sets three bits in each of two adjacent words, so a
 * query takes one cache miss. Merging adjacent pairs of words gives a filter of the same keys with half the size.
 */
public final class BloomFilter {
    /** Stands for a filter that is not in memory. */
    static final long[] MATCH_ALL = {-1, -1};

    /** The false positive rate is 0.3% with all 16 bits per key, 3% with half and 24% with a quarter of them. */
    static final int MAX_FOLD_COUNT = 2;

    static final int MAX_LEVEL = MAX_FOLD_COUNT + 1;
    static final int MAX_SMALL_WORD_COUNT = 8 << 10;

    static final int KEYS_PER_WORD = 4;
    private static final int WORD_COUNT_UNIT = 2 << MAX_FOLD_COUNT;
    private static final int INDEX_BITS = 6;

    private BloomFilter() {}

    public static long[] createFilter(LongArrayList hashes) {
        long[] words = new long[planWordCount(hashes.size())];
        long[] elements = hashes.elements();
        for (int number = 0; number < hashes.size(); number++) {
            long hash = elements[number];
            int index = getWordIndex(words, hash);
            words[index] |= getFirstMask(hash);
            words[index + 1] |= getSecondMask(hash);
        }
        return words;
    }

    /** A small filter has a power of two, with 12 to 24 bits per key, so that it can be {@link InterleavedFilters interleaved}. */
    private static int planWordCount(int keyCount) {
        int wordCount = (keyCount / (KEYS_PER_WORD * WORD_COUNT_UNIT) + 1) * WORD_COUNT_UNIT;
        return wordCount > MAX_SMALL_WORD_COUNT ? wordCount : Integer.highestOneBit(wordCount + wordCount / 2);
    }

    public static boolean mayContainHash(long[] words, long hash) {
        return testExclusion(words, getWordIndex(words, hash), getFirstMask(hash), getSecondMask(hash)) == 0;
    }

    /** Returns 1 if a bit of the masks is missing in the pair at {@code index}, and otherwise 0, without a branch. */
    static long testExclusion(long[] words, int index, long firstMask, long secondMask) {
        long missingBits = (firstMask & ~words[index]) | (secondMask & ~words[index + 1]);
        return (missingBits | -missingBits) >>> (Long.SIZE - 1);
    }

    static int getWordIndex(long[] words, long hash) {
        return (int) (((hash >>> Integer.SIZE) * words.length) >>> Integer.SIZE) & ~1;
    }

    static long getFirstMask(long hash) {
        return (1L << hash) | (1L << (hash >>> INDEX_BITS)) | (1L << (hash >>> (2 * INDEX_BITS)));
    }

    static long getSecondMask(long hash) {
        return getFirstMask(hash >>> (3 * INDEX_BITS));
    }

    /** Returns the version of a filter with {@code wholeWordCount} words that a section has at {@code level}. */
    static long[] foldToLevel(long[] words, int wholeWordCount, int level) {
        return level == 0 ? MATCH_ALL : foldFilter(words, wholeWordCount >> (MAX_LEVEL - level));
    }

    /** Halves the filter until it has {@code wordCount} words. */
    static long[] foldFilter(long[] words, int wordCount) {
        if (words.length <= wordCount) {
            return words;
        }
        long[] folded = new long[words.length / 2];
        for (int index = 0; index < folded.length; index += 2) {
            folded[index] = words[2 * index] | words[2 * index + 2];
            folded[index + 1] = words[2 * index + 1] | words[2 * index + 3];
        }
        return foldFilter(folded, wordCount);
    }

    static void writeFilter(ByteWriter writer, long[] words) {
        for (long word : words) {
            writer.writeLong(word);
        }
    }

    static long[] readFilter(byte[] bytes, int offset, int wordCount) {
        long[] words = new long[wordCount];
        ByteBuffer.wrap(bytes, offset, wordCount * Long.BYTES).asLongBuffer().get(words);
        return words;
    }
}
