package io.keylane.engine.cache;

/**
 * A hash table of entry addresses. Hashes are non-negative. A lookup usually reads one bucket, which is one cache line.
 *
 * <pre>
 * bucket:  control word, 7 slots
 * control: one tag byte per slot, which is 0 if the slot is free; then the number of entries that overflowed the bucket
 * slot:    hash (32 bits), address (32 bits)
 * </pre>
 *
 * <p>Eviction does not visit the index. A slot is stale if its page has been evicted. Lookups ignore stale slots, and an
 * insertion frees those of a full bucket.
 */
final class CacheIndex {
    static final int NO_SLOT = -1;

    private static final int BUCKET_WORDS = 8;
    /** With the array header, this aligns the buckets of a humongous array to cache lines. */
    private static final int PADDING_WORDS = 6;

    private static final int MAX_ENTRIES_PER_BUCKET = 4;
    private static final long TAG_LOW_BITS = 0x0001010101010101L;
    private static final long TAG_HIGH_BITS = 0x0080808080808080L;
    private static final int OVERFLOW_SHIFT = 56;
    /** A count that reaches this stays there. */
    private static final int MAX_OVERFLOW_COUNT = 0xff;

    private final PageStore pages;
    private long[] words = new long[PADDING_WORDS + BUCKET_WORDS];
    private int bucketCount = 1;
    /** Without stale slots. */
    private int entryCount;

    CacheIndex(PageStore pages) {
        this.pages = pages;
    }

    /** Returns the slot of the entry with the given key, or {@link #NO_SLOT}. */
    int findSlot(int hash, byte[] key, int keyOffset, int keyLength) {
        long tags = getTag(hash) * TAG_LOW_BITS;
        int firstBucket = getBucket(hash);
        int bucket = firstBucket;
        do {
            long control = words[bucket];
            long difference = control ^ tags;
            // The subtraction also matches a few other tags, but never a free slot.
            for (long matches = (difference - TAG_LOW_BITS) & ~difference & TAG_HIGH_BITS;
                    matches != 0;
                    matches &= matches - 1) {
                int slot = getFirstSlot(bucket, matches);
                int address = getAddress(slot);
                CachePage page = getHash(words[slot]) == hash ? pages.findPage(address) : null;
                if (page != null && page.hasKey(PageStore.getOffset(address), key, keyOffset, keyLength)) {
                    return slot;
                }
            }
            if (control >>> OVERFLOW_SHIFT == 0) {
                break;
            }
            bucket = getNextBucket(bucket);
        } while (bucket != firstBucket);
        return NO_SLOT;
    }

    /** Loads the buckets of {@code hashes}, stores the probable addresses of their entries, and returns the number of those. */
    int prefetchBuckets(int[] hashes, int hashCount, long[] controls, int[] addresses) {
        for (int position = 0; position < hashCount; position++) {
            controls[position] = words[getBucket(hashes[position])];
        }
        int addressCount = 0;
        for (int position = 0; position < hashCount; position++) {
            int hash = hashes[position];
            long difference = controls[position] ^ (getTag(hash) * TAG_LOW_BITS);
            // Without a match, this takes the last slot. A branch would be mispredicted for every other hash.
            long matches =
                    ((difference - TAG_LOW_BITS) & ~difference & TAG_HIGH_BITS) | Long.highestOneBit(TAG_HIGH_BITS);
            int bucket = getBucket(hash);
            long slotWord = words[getFirstSlot(bucket, matches)];
            addresses[addressCount] = (int) slotWord;
            addressCount += ((getHash(slotWord) ^ hash) - 1) >>> 31;
            int overflowBucket = bucket + BUCKET_WORDS * Long.signum(controls[position] >>> OVERFLOW_SHIFT);
            controls[position] = words[Math.min(overflowBucket, words.length - 1)];
        }
        return addressCount;
    }

    int getAddress(int slot) {
        return (int) words[slot];
    }

    void setAddress(int slot, int hash, int address) {
        words[slot] = ((long) hash << Integer.SIZE) | Integer.toUnsignedLong(address);
    }

    void addEntry(int hash, int address) {
        if (++entryCount > bucketCount * MAX_ENTRIES_PER_BUCKET) {
            resizeTable(bucketCount + 1 + bucketCount / 3);
        }
        insertEntry(hash, address);
    }

    void removeEntry(int slot) {
        freeSlot(slot - (slot - PADDING_WORDS) % BUCKET_WORDS, slot);
        entryCount--;
    }

    /** Follows the eviction of a page with {@code evictedCount} indexed entries. */
    void countEvictedEntries(int evictedCount) {
        entryCount -= evictedCount;
        if (entryCount < bucketCount && bucketCount > 1) {
            resizeTable(1 + entryCount / 2);
        }
    }

    void freeAllStaleSlots() {
        for (int bucket = PADDING_WORDS; bucket < words.length; bucket += BUCKET_WORDS) {
            freeStaleSlots(bucket);
        }
    }

    long getByteCount() {
        return (long) bucketCount * BUCKET_WORDS * Long.BYTES;
    }

    private void insertEntry(int hash, int address) {
        for (int bucket = getBucket(hash); ; bucket = getNextBucket(bucket)) {
            if ((~words[bucket] & TAG_HIGH_BITS) == 0) {
                freeStaleSlots(bucket);
            }
            long free = ~words[bucket] & TAG_HIGH_BITS;
            if (free != 0) {
                int slot = getFirstSlot(bucket, free);
                words[bucket] |= getTag(hash) << getTagShift(bucket, slot);
                setAddress(slot, hash, address);
                return;
            }
            addOverflowCount(bucket, 1);
        }
    }

    private void freeStaleSlots(int bucket) {
        long stale = 0;
        for (int index = 0; index < BUCKET_WORDS - 1; index++) {
            stale |= (pages.isEvicted(getAddress(bucket + 1 + index)) ? 0x80L : 0) << (Byte.SIZE * index);
        }
        for (stale &= words[bucket]; stale != 0; stale &= stale - 1) {
            freeSlot(bucket, getFirstSlot(bucket, stale));
        }
    }

    private void freeSlot(int bucket, int slot) {
        words[bucket] &= ~(0xffL << getTagShift(bucket, slot));
        for (int probed = getBucket(getHash(words[slot])); probed != bucket; probed = getNextBucket(probed)) {
            addOverflowCount(probed, -1);
        }
    }

    private void addOverflowCount(int bucket, long change) {
        if (words[bucket] >>> OVERFLOW_SHIFT != MAX_OVERFLOW_COUNT) {
            words[bucket] += change << OVERFLOW_SHIFT;
        }
    }

    private void resizeTable(int newBucketCount) {
        long[] oldWords = words;
        words = new long[PADDING_WORDS + newBucketCount * BUCKET_WORDS];
        bucketCount = newBucketCount;
        for (int bucket = PADDING_WORDS; bucket < oldWords.length; bucket += BUCKET_WORDS) {
            for (long used = oldWords[bucket] & TAG_HIGH_BITS; used != 0; used &= used - 1) {
                long slotWord = oldWords[getFirstSlot(bucket, used)];
                if (!pages.isEvicted((int) slotWord)) {
                    insertEntry(getHash(slotWord), (int) slotWord);
                }
            }
        }
    }

    /** The high bits of {@code hash} select the bucket, so the table may have any size. The low bits are the tag. */
    private int getBucket(int hash) {
        return PADDING_WORDS + (int) (((long) hash * bucketCount) >>> (Integer.SIZE - 1)) * BUCKET_WORDS;
    }

    private int getNextBucket(int bucket) {
        return bucket + BUCKET_WORDS == words.length ? PADDING_WORDS : bucket + BUCKET_WORDS;
    }

    /** Returns the slot of the lowest tag that has a bit in {@code tagBits}. */
    private static int getFirstSlot(int bucket, long tagBits) {
        return bucket + 1 + (Long.numberOfTrailingZeros(tagBits) >>> 3);
    }

    private static int getTagShift(int bucket, int slot) {
        return (slot - bucket - 1) * Byte.SIZE;
    }

    private static long getTag(int hash) {
        return 0x80 | (hash & 0x7f);
    }

    private static int getHash(long slotWord) {
        return (int) (slotWord >>> Integer.SIZE);
    }
}
