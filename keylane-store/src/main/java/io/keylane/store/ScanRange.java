package io.keylane.store;

/** The keys in {@code [fromKey, toKey)}, and the size at which a page ends. An empty {@code toKey} is unbounded. */
public record ScanRange(byte[] fromKey, byte[] toKey, int maxEntryCount, int maxBytes) {}
