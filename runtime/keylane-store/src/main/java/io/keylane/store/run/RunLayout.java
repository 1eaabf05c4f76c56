package io.keylane.store.run;

/**
 * The memory that a new run may use.
 *
 * @param blockBytes smaller blocks need a larger index
 * @param maxFilterBytes the filters that stay in memory while the run is written; others are loaded later
 */
public record RunLayout(int blockBytes, int tableBytes, int sectionKeyCount, long maxFilterBytes) {}
