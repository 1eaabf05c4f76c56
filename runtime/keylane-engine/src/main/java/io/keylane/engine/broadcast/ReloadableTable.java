package io.keylane.engine.broadcast;

import io.keylane.api.broadcast.BroadcastSource;
import io.keylane.engine.keyed.VersionedTable;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The table that tasks read: the result of the last finished load. Any thread reads it, and the follower's loop replaces it. */
final class ReloadableTable implements VersionedTable {
    private volatile BroadcastTable current;

    ReloadableTable(String name) {
        current = new BroadcastTable(name, BroadcastSource.UNLIMITED_HISTORY);
    }

    BroadcastTable getCurrent() {
        return current;
    }

    /** {@code loaded} is complete through a later time than its predecessor. */
    void replaceTable(BroadcastTable loaded) {
        current = loaded;
    }

    @Override
    public String getName() {
        return current.getName();
    }

    @Override
    public boolean isCompleteAt(long timeMillis) {
        return current.isCompleteAt(timeMillis);
    }

    @Override
    public @Nullable Object readValue(Object key, long timeMillis) {
        return current.readValue(key, timeMillis);
    }

    @Override
    public Map<Object, Object> readEntries(long timeMillis) {
        return current.readEntries(timeMillis);
    }
}
