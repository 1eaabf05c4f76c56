package io.keylane.kafka;

import io.keylane.api.connector.PartitionOffset;
import io.keylane.kafka.client.RecordSpool;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Keeps the spool of a closed merge for this process's next attempt, because Kafka may have removed its records. Thread-safe. */
final class RetainedSpools {
    private static final long RETENTION_MINUTES = 10;

    record Key(Path directory, String topicId) {}

    /** Its identity keeps a timer from clearing a spool that was taken and retained again. */
    private static final class Entry {
        final RecordSpool spool;

        Entry(RecordSpool spool) {
            this.spool = spool;
        }
    }

    private static final Map<Key, Entry> ENTRIES = new ConcurrentHashMap<>();

    private RetainedSpools() {}

    /** Returns the retained spool or a new one. A spool only appends, so it is useless if it begins after one of {@code starts}. */
    static RecordSpool takeSpool(Key key, List<PartitionOffset> starts) {
        Entry entry = ENTRIES.remove(key);
        if (entry == null) {
            return new RecordSpool(key.directory);
        }
        if (starts.stream()
                .anyMatch(start -> start.offset() < start.getEndOffset()
                        && start.offset() < entry.spool.getStartOffset(start.partition()))) {
            entry.spool.clearRecords();
        }
        return entry.spool;
    }

    static void retainSpool(Key key, RecordSpool spool) {
        var entry = new Entry(spool);
        if (spool.isEmpty() || ENTRIES.putIfAbsent(key, entry) != null) {
            spool.clearRecords();
            return;
        }
        CompletableFuture.delayedExecutor(RETENTION_MINUTES, TimeUnit.MINUTES).execute(() -> {
            if (ENTRIES.remove(key, entry)) {
                spool.clearRecords();
            }
        });
    }
}
