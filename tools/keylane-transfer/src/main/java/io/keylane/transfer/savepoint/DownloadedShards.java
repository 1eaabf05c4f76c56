package io.keylane.transfer.savepoint;

import io.keylane.transfer.savepoint.SavepointRuns.SavedRun;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Some shards of an unfinished savepoint, whose run files are durable. */
record DownloadedShards(int storeFormatVersion, Map<Integer, List<SavedRun>> runsByShard) {
    static final DownloadedShards NONE = new DownloadedShards(0, Map.of());

    DownloadedShards addShards(DownloadedShards other) {
        Map<Integer, List<SavedRun>> merged = new TreeMap<>(runsByShard);
        merged.putAll(other.runsByShard);
        return new DownloadedShards(Math.max(storeFormatVersion, other.storeFormatVersion), merged);
    }

    /** Requires all shards. */
    SavepointRuns toSavepointRuns(DataKey key) {
        return new SavepointRuns(
                storeFormatVersion, List.copyOf(new TreeMap<>(runsByShard).values()), key.wrappedKey());
    }
}
