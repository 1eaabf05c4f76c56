package io.keylane.engine.broadcast;

import io.keylane.api.broadcast.BroadcastReadException;
import io.keylane.api.broadcast.BroadcastSource;
import io.keylane.engine.broadcast.KeyVersions.Marker;
import io.keylane.engine.keyed.VersionedTable;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A worker's copy of one broadcast state.
 *
 * <p>Thread ownership: the follower's loop calls the package-private methods. Any thread calls the public ones, without a lock.
 *
 * <p>Invariant: for a time from {@code historyStartMillis} to {@code completeTimeMillis}, a read depends only on the log and that time.
 */
final class BroadcastTable implements VersionedTable {
    /** Records arrive out of order, so their times alternate between the intervals around an activation. */
    private static final int MAX_SNAPSHOT_COUNT = 4;

    private record Replacement(long timeMillis, Object key) {}

    /** All entries from {@code startMillis} to before {@code endMillis}, as long as the table has {@code updateCount} updates. */
    private record Snapshot(long updateCount, long startMillis, long endMillis, Map<Object, Object> entries) {}

    private final String name;
    private final Map<Object, KeyVersions> versionsByKey = new ConcurrentHashMap<>();
    private final PriorityQueue<Replacement> replacements =
            new PriorityQueue<>(Comparator.comparingLong(Replacement::timeMillis));
    private final AtomicLong updateCount = new AtomicLong();
    private final AtomicLong maxReadTimeMillis = new AtomicLong(Long.MIN_VALUE);
    private volatile List<Snapshot> snapshots = List.of();
    private volatile long completeTimeMillis = Long.MIN_VALUE;
    private volatile long historyStartMillis = Long.MIN_VALUE;

    /** See {@link BroadcastSource#discoverHistoryMillis}. */
    private long historyMillis = BroadcastSource.UNLIMITED_HISTORY;

    BroadcastTable(String name) {
        this.name = name;
    }

    @Override
    public String getName() {
        return name;
    }

    @Override
    public boolean isCompleteAt(long timeMillis) {
        return timeMillis <= completeTimeMillis;
    }

    @Override
    public @Nullable Object readValue(Object key, long timeMillis) {
        KeyVersions versions = versionsByKey.get(key);
        Object value = versions == null ? Marker.ABSENT : versions.findValue(timeMillis);
        finishRead(timeMillis);
        return resolveMarker(value);
    }

    @Override
    public Map<Object, Object> readEntries(long timeMillis) {
        Snapshot snapshot = findOrCreateSnapshot(timeMillis);
        finishRead(timeMillis);
        return snapshot.entries();
    }

    private Snapshot findOrCreateSnapshot(long timeMillis) {
        long currentCount = updateCount.get();
        List<Snapshot> cached = snapshots;
        for (Snapshot snapshot : cached) {
            if (snapshot.updateCount() == currentCount
                    && snapshot.startMillis() <= timeMillis
                    && (timeMillis < snapshot.endMillis() || snapshot.endMillis() == Long.MAX_VALUE)) {
                return snapshot;
            }
        }
        Snapshot created = createSnapshot(currentCount, timeMillis);
        snapshots = Stream.concat(Stream.of(created), cached.stream())
                .filter(snapshot -> snapshot.updateCount() == currentCount)
                .limit(MAX_SNAPSHOT_COUNT)
                .toList();
        return created;
    }

    private Snapshot createSnapshot(long currentCount, long timeMillis) {
        Map<Object, Object> entries = new TreeMap<>();
        long startMillis = Long.MIN_VALUE;
        long endMillis = Long.MAX_VALUE;
        for (Map.Entry<Object, KeyVersions> entry : versionsByKey.entrySet()) {
            KeyVersions versions = entry.getValue();
            Object value = resolveMarker(versions.findValue(timeMillis));
            if (value != null) {
                entries.put(entry.getKey(), value);
            }
            startMillis = Math.max(startMillis, versions.findPreviousActivation(timeMillis));
            endMillis = Math.min(endMillis, versions.findNextActivation(timeMillis));
        }
        // A snapshot of dropped history is wrong, and must not be cached.
        finishRead(timeMillis);
        return new Snapshot(
                currentCount, startMillis, endMillis, Collections.unmodifiableMap(new LinkedHashMap<>(entries)));
    }

    /** Follows the lookup, because {@code historyStartMillis} rises before the versions are dropped. */
    private void finishRead(long timeMillis) {
        long startMillis = historyStartMillis;
        if (timeMillis < startMillis) {
            throw new BroadcastReadException(
                    "Cannot read broadcast state '%s' at timeMillis=%d, because its compacted history starts at %d"
                            .formatted(name, timeMillis, startMillis));
        }
        if (timeMillis > maxReadTimeMillis.get()) {
            maxReadTimeMillis.accumulateAndGet(timeMillis, Math::max);
        }
    }

    private @Nullable Object resolveMarker(Object value) {
        if (value == Marker.UNKNOWN) {
            throw new BroadcastReadException(
                    ("Cannot read broadcast state '%s', because compaction may have replaced a key's value with an invalid record."
                                    + " The worker's log has that record's offset. Write or remove its key again")
                            .formatted(name));
        }
        return value == Marker.ABSENT ? null : value;
    }

    /**
     * Adds a version, and returns whether an earlier read may have missed it. With {@code followsOffsets}, it does not precede the key's
     * earlier version in {@code partition}, although the clock that assigned the times has stepped back.
     */
    boolean addVersion(Object key, Object value, long activationMillis, int partition, boolean followsOffsets) {
        KeyVersions former = versionsByKey.get(key);
        long timeMillis = followsOffsets && former != null && former.partition() == partition
                ? Math.max(activationMillis, former.timeMillis())
                : activationMillis;
        versionsByKey.put(
                key,
                former == null
                        ? new KeyVersions(timeMillis, partition, value, null)
                        : former.addVersion(timeMillis, partition, value));
        if (isCompacted() && (former != null || value == Marker.ABSENT)) {
            replacements.add(
                    new Replacement(Math.max(timeMillis, former == null ? timeMillis : former.timeMillis()), key));
        }
        updateCount.incrementAndGet();
        long readMillis = maxReadTimeMillis.get();
        return readMillis != Long.MIN_VALUE && timeMillis <= readMillis;
    }

    boolean containsKey(Object key) {
        return versionsByKey.containsKey(key);
    }

    void setHistoryMillis(long newHistoryMillis) {
        historyMillis = newHistoryMillis;
    }

    boolean isCompacted() {
        return historyMillis != BroadcastSource.UNLIMITED_HISTORY;
    }

    /** Returns the latest time of a record whose predecessors the log may have removed at {@code nowMillis}. */
    long computeCompactionLimit(long nowMillis) {
        return isCompacted() ? nowMillis - historyMillis : Long.MIN_VALUE;
    }

    void raiseHistoryStart(long startMillis) {
        historyStartMillis = Math.max(historyStartMillis, startMillis);
    }

    /** Drops the versions that the log may have removed too. */
    void dropHistory(long nowMillis) {
        long limitMillis = computeCompactionLimit(nowMillis);
        while (!replacements.isEmpty() && replacements.element().timeMillis() <= limitMillis) {
            Replacement replacement = replacements.remove();
            raiseHistoryStart(replacement.timeMillis());
            versionsByKey.computeIfPresent(
                    replacement.key(), (key, versions) -> versions.dropHistory(replacement.timeMillis()));
        }
    }

    void setCompleteTime(long timeMillis) {
        completeTimeMillis = timeMillis;
    }

    long getCompleteTime() {
        return completeTimeMillis;
    }

    long getUpdateCount() {
        return updateCount.get();
    }

    int getKeyCount() {
        return versionsByKey.size();
    }
}
