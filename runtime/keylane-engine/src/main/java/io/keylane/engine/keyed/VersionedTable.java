package io.keylane.engine.keyed;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a task reads of its worker's copy of a broadcast state. Thread-safe. No method blocks. */
public interface VersionedTable {
    String getName();

    /** Returns whether the table has all updates that apply at {@code timeMillis}. It must have returned true before each read. */
    boolean isCompleteAt(long timeMillis);

    @Nullable
    Object readValue(Object key, long timeMillis);

    /** Returns an unmodifiable map that iterates in the order of its keys. */
    Map<Object, Object> readEntries(long timeMillis);
}
