package io.keylane.engine.broadcast;

import io.keylane.api.broadcast.BroadcastReadException;
import io.keylane.api.broadcast.BroadcastSource;
import io.keylane.engine.broadcast.KeyVersions.Marker;
import io.keylane.engine.broadcast.KeyVersions.Position;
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
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The result of one load of a broadcast state, and the updates since.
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

    /** Up to this time, a key's first version in a partition may have replaced others. */
    private volatile long maxReplacementMillis = Long.MIN_VALUE;

    /** See {@link BroadcastSource#discoverHistoryMillis}. */
    private final long historyMillis;

    BroadcastTable(String name, long historyMillis) {
        this.historyMillis = historyMillis;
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
        Object value = versions == null ? Marker.ABSENT : findValue(versions, timeMillis);
        finishRead(timeMillis);
        return resolveMarker(value);
    }

    @Override
    public Map<Object, Object> readEntries(long timeMillis) {
        Snapshot snapshot = findOrCreateSnapshot(timeMillis);
        finishRead(timeMillis);
        return snapshot.entries();
    }

    private Object findValue(KeyVersions versions, long timeMillis) {
        long limitMillis = maxReplacementMillis;
        if (timeMillis < limitMillis && versions.hasFirstVersionBetween(timeMillis, limitMillis)) {
            throw new BroadcastReadException(
                    ("Cannot read broadcast state '%s' at timeMillis=%d, because compaction with a shorter lag may have removed a"
                                    + " key's version of that time")
                            .formatted(name, timeMillis));
        }
        return versions.findValue(timeMillis);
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
            Object value = resolveMarker(findValue(versions, timeMillis));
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
                    "Cannot read broadcast state '%s' at timeMillis=%d, because its known history starts at %d"
                            .formatted(name, timeMillis, startMillis));
        }
        if (timeMillis > maxReadTimeMillis.get()) {
            maxReadTimeMillis.accumulateAndGet(timeMillis, Math::max);
        }
    }

    private @Nullable Object resolveMarker(Object value) {
        if (value == Marker.UNKNOWN) {
            throw new BroadcastReadException(
                    ("Cannot read broadcast state '%s', because compaction may have replaced a key's value with an invalid record, or"
                                    + " removed its tombstone from another partition. Write or remove the key again, or write all keys to a new topic")
                            .formatted(name));
        }
        return value == Marker.ABSENT ? null : value;
    }

    /**
     * Adds a version, and returns whether an earlier read may have missed it. With {@code followsOffsets}, it does not precede the key's
     * earlier version in {@code partition}, although the clock that assigned the times has stepped back.
     */
    boolean addVersion(Object key, int keyVariant, Object value, Position position, boolean followsOffsets) {
        KeyVersions first = versionsByKey.get(key);
        int variant = selectVariant(first, keyVariant);
        KeyVersions former = KeyVersions.findVariant(first, variant);
        long timeMillis = followsOffsets && former != null && former.partition() == position.partition()
                ? Math.max(position.timeMillis(), former.timeMillis())
                : position.timeMillis();
        versionsByKey.put(
                key, KeyVersions.addVersion(first, variant, new Position(timeMillis, position.partition()), value));
        if (isCompacted() && (former != null || value == Marker.ABSENT)) {
            replacements.add(
                    new Replacement(Math.max(timeMillis, former == null ? timeMillis : former.timeMillis()), key));
        }
        updateCount.incrementAndGet();
        long readMillis = maxReadTimeMillis.get();
        return readMillis != Long.MIN_VALUE && timeMillis <= readMillis;
    }

    /** Without compaction, all versions of a key have the variant of its first. */
    private int selectVariant(@Nullable KeyVersions first, int keyVariant) {
        return first == null || isCompacted() ? keyVariant : first.variant();
    }

    boolean hasVersion(Object key, int variant, int partition) {
        KeyVersions versions = KeyVersions.findVariant(versionsByKey.get(key), variant);
        return versions != null && versions.hasVersionIn(partition);
    }

    /** Returns whether another variant of {@code key} than {@code keyVariant} ends with a value. */
    boolean hasOtherValue(Object key, int keyVariant) {
        KeyVersions first = versionsByKey.get(key);
        int variant = selectVariant(first, keyVariant);
        for (KeyVersions versions = first; versions != null; versions = versions.next()) {
            if (versions.variant() != variant && versions.value() != Marker.ABSENT) {
                return true;
            }
        }
        return false;
    }

    /** Makes a version unknown, unless the log has a valid one at its position. */
    void addUnknownVersion(Object key, int variant, Position position) {
        KeyVersions first = versionsByKey.get(key);
        KeyVersions versions = KeyVersions.findVariant(first, selectVariant(first, variant));
        Map.Entry<Position, Object> version = versions == null ? null : versions.findVersion(position.timeMillis());
        if (version == null || !version.getKey().equals(position)) {
            addVersion(key, variant, Marker.UNKNOWN, position, false);
        }
    }

    /** Makes each value unknown that applies at the start of the history, and whose position {@code mayBeRemoved} accepts. */
    void invalidateValues(Predicate<Position> mayBeRemoved) {
        versionsByKey.replaceAll((key, first) -> {
            KeyVersions result = first;
            for (KeyVersions versions = first; versions != null; versions = versions.next()) {
                Map.Entry<Position, Object> version = versions.findVersion(historyStartMillis);
                if (version != null && version.getValue() != Marker.ABSENT && mayBeRemoved.test(version.getKey())) {
                    result = KeyVersions.addVersion(result, versions.variant(), version.getKey(), Marker.UNKNOWN);
                }
            }
            return result;
        });
    }

    long getHistoryMillis() {
        return historyMillis;
    }

    private boolean isCompacted() {
        return historyMillis != BroadcastSource.UNLIMITED_HISTORY;
    }

    /** Returns the latest time of a record whose predecessors the log may have removed at {@code nowMillis}. */
    long computeCompactionLimit(long nowMillis) {
        return isCompacted() ? nowMillis - historyMillis : Long.MIN_VALUE;
    }

    void setMaxReplacementTime(long timeMillis) {
        maxReplacementMillis = timeMillis;
    }

    void raiseHistoryStart(long startMillis) {
        historyStartMillis = Math.max(historyStartMillis, startMillis);
    }

    /** Drops the versions that the log may have removed too. An unread partition may have older ones after the complete time. */
    void dropHistory(long nowMillis) {
        long limitMillis = Math.min(computeCompactionLimit(nowMillis), completeTimeMillis);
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

    int getKeyCount() {
        return versionsByKey.size();
    }
}
