package io.keylane.store.run;

/**
 * The sizes and the kind of a new run.
 *
 * @param blockBytes smaller blocks need a larger index
 * @param minTableBytes smaller states share a table, which saves device requests but slows the search of its index
 * @param maxFilterBytes the Bloom filters that stay in memory while the run is written; others are loaded later
 * @param isCompact whether it has ribbon filters, and keeps them and its indexes outside the heap
 * @param sampleShift its {@link KeySample} is halved this many times
 */
public record RunLayout(
        int blockBytes,
        int minTableBytes,
        int tableBytes,
        int sectionKeyCount,
        long maxFilterBytes,
        boolean isCompact,
        int sampleShift) {}
