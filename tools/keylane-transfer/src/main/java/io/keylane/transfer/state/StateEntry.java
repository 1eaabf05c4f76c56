package io.keylane.transfer.state;

import io.keylane.protocol.format.StorageKeys;

/** One live value, map entry or timer. {@code expiry} is as in {@code State#computeExpiry}. */
record StateEntry(StorageKeys.DecodedKey key, byte[] value, long expiry) {}
