package io.keylane.transfer.state;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Selects the entries that an import looks for in an export with inserted lines: the last ones, which any truncation loses, and those with the
 * least hashes, which are spread over the file. The samples of consecutive parts can be added to another sampler. Not thread-safe.
 */
final class EntrySampler {
    static final int LAST_COUNT = 32;
    private static final int LEAST_COUNT = 16;

    /** An import has a bit of a {@code long} for each. */
    static final int MAX_SIZE = LAST_COUNT + LEAST_COUNT;

    private final int[] lastHashes = new int[LAST_COUNT];
    private final TreeSet<Integer> leastHashes = new TreeSet<>();
    private long hashCount;

    void addHash(int hash) {
        lastHashes[(int) (hashCount++ % LAST_COUNT)] = hash;
        if ((leastHashes.size() < LEAST_COUNT || hash < leastHashes.last())
                && leastHashes.add(hash)
                && leastHashes.size() > LEAST_COUNT) {
            leastHashes.pollLast();
        }
    }

    /** Returns distinct hashes, which end with the last ones. */
    List<Integer> listSample() {
        Set<Integer> last = new LinkedHashSet<>();
        for (long index = Math.max(0, hashCount - LAST_COUNT); index < hashCount; index++) {
            last.add(lastHashes[(int) (index % LAST_COUNT)]);
        }
        List<Integer> sample = new ArrayList<>(leastHashes);
        sample.removeAll(last);
        sample.addAll(last);
        return sample;
    }
}
