package io.keylane.store.run;

/** The memory that a new run may use: smaller blocks need a larger index. Under one bit per key, it has no filter. */
public record RunLayout(int blockBytes, double filterBitsPerKey) {}
