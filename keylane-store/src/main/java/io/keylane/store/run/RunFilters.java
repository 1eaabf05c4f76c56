package io.keylane.store.run;

import java.util.Arrays;

/**
 * The filters that some runs had in memory at one time, which saves a lookup one cache miss per run. An outdated
 * instance still gives correct results, but it keeps unloaded filters reachable and does not use newly loaded ones.
 */
public final class RunFilters {
    final BloomFilter[] filters;

    public RunFilters(Run[] runs) {
        filters = Arrays.stream(runs).map(Run::getFilter).toArray(BloomFilter[]::new);
    }

    /** {@code runs} are those of the constructor. */
    public boolean isCurrent(Run[] runs) {
        return Arrays.equals(filters, new RunFilters(runs).filters);
    }
}
