package io.keylane.engine.collection;

import io.keylane.api.state.PageRequest;
import io.keylane.protocol.format.StorageKeys;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The keys of a collection from {@code fromKey} up to, but without, {@code toKey}, which may be {@link #END_KEY}. */
@SuppressWarnings("ArrayRecordComponent") // Ranges are never compared.
public record KeyRange(byte[] fromKey, byte[] toKey) {
    static final byte[] FIRST_KEY = {};

    /** By its identity, above all keys. */
    static final byte[] END_KEY = {};

    public static final KeyRange ALL = new KeyRange(FIRST_KEY, END_KEY);

    public static KeyRange fromRequest(PageRequest<?> request) {
        return new KeyRange(request.fromKey(), Objects.requireNonNullElse(request.toKey(), END_KEY));
    }

    static int compareKeys(byte[] first, byte[] second) {
        return first == END_KEY || second == END_KEY
                ? Boolean.compare(first == END_KEY, second == END_KEY)
                : Arrays.compareUnsigned(first, second);
    }

    public boolean containsKey(byte[] key) {
        return compareKeys(fromKey, key) <= 0 && compareKeys(key, toKey) < 0;
    }

    /** Returns the same range of storage keys. */
    public KeyRange addPrefix(byte[] prefix) {
        return new KeyRange(
                StorageKeys.concatenate(prefix, fromKey),
                toKey == END_KEY ? StorageKeys.getPrefixEnd(prefix) : StorageKeys.concatenate(prefix, toKey));
    }

    boolean isEmpty() {
        return compareKeys(fromKey, toKey) >= 0;
    }

    /** Returns whether a reader in this direction may stop before the collection does. */
    boolean hasFarBound(boolean isDescending) {
        return isDescending ? fromKey.length > 0 : toKey != END_KEY;
    }

    public <V extends @Nullable Object> NavigableMap<byte[], V> selectEntries(NavigableMap<byte[], V> entries) {
        return toKey == END_KEY ? entries.tailMap(fromKey, true) : entries.subMap(fromKey, true, toKey, false);
    }
}
