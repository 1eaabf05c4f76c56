package io.keylane.store;

/**
 * The digest of one page of a snapshot. Those of all pages add up to the same sum wherever pages end.
 *
 * @param nextKey the start of the next page, or empty after the last one
 * @param byteCount the stored bytes that the page has cost
 */
public record PageDigest(long checksumSum, byte[] nextKey, long byteCount) {}
