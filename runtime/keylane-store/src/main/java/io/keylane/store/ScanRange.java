package io.keylane.store;

/** The keys in {@code [fromKey, toKey)}, and the size at which a page ends. An empty {@code toKey} is unbounded. */
public record ScanRange(byte[] fromKey, byte[] toKey, int maxEntryCount, int maxBytes) {
    /** Returns whether a page of this size takes no further entry. An empty page is never full. */
    public boolean isPageFull(int entryCount, int byteCount) {
        return entryCount > 0 && (entryCount >= maxEntryCount || byteCount >= maxBytes);
    }
}
