package io.keylane.store.run;

import io.keylane.store.disk.DataFile;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Keeps table indexes in memory within a budget, with second-chance eviction. A hit takes no lock. Thread-safe. */
public final class IndexCache {
    private final DataFile file;
    private final long maxBytes;
    private @Nullable Table oldest;
    private @Nullable Table newest;
    private final AtomicLong residentBytes = new AtomicLong();

    public IndexCache(DataFile file, long maxBytes) {
        this.file = file;
        this.maxBytes = maxBytes;
    }

    public long getResidentBytes() {
        return residentBytes.get();
    }

    byte[] getIndex(Table table) {
        byte[] index = table.getCachedIndex();
        if (index == null) {
            index = file.readVerifiedBytes(
                    table.address + table.dataBytes, table.getIndexBytes(), table.getSalt(table.dataBytes));
            addIndex(table, index);
        }
        return index;
    }

    synchronized void addIndex(Table table, byte[] index) {
        if (table.cachedIndex != null) {
            return;
        }
        table.cachedIndex = index;
        residentBytes.addAndGet(table.getIndexBytes());
        linkNewest(table);
        while (residentBytes.get() > maxBytes) {
            Table candidate = Objects.requireNonNull(oldest);
            if (candidate.isReferenced) {
                candidate.isReferenced = false;
                unlinkTable(candidate);
                linkNewest(candidate);
            } else {
                removeIndex(candidate);
            }
        }
    }

    synchronized void removeIndex(Table table) {
        if (table.cachedIndex != null) {
            table.cachedIndex = null;
            residentBytes.addAndGet(-table.getIndexBytes());
            unlinkTable(table);
        }
    }

    private void linkNewest(Table table) {
        table.older = newest;
        if (newest == null) {
            oldest = table;
        } else {
            newest.newer = table;
        }
        newest = table;
    }

    private void unlinkTable(Table table) {
        if (table.older == null) {
            oldest = table.newer;
        } else {
            table.older.newer = table.newer;
        }
        if (table.newer == null) {
            newest = table.older;
        } else {
            table.newer.older = table.older;
        }
        table.older = null;
        table.newer = null;
    }
}
