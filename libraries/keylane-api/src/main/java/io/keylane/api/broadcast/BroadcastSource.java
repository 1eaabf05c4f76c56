package io.keylane.api.broadcast;

import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceReader;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** The log of a {@link BroadcastState}. It is the only durable copy: each worker reads it from the start, on one thread. */
public interface BroadcastSource<T, K, V> {
    /** The result of {@link #discoverHistoryMillis} for a log that removes no record. */
    long UNLIMITED_HISTORY = Long.MAX_VALUE;

    /** Returns the records of a bounded source, such as a file, by key. They apply at all times; the last record of a key wins. Unless the source is sequential, a higher partition is later. */
    static <K, V> BroadcastSource<V, K, V> fromBounded(Source<V> source, Function<? super V, ? extends K> keySelector) {
        return fromBounded(source, keySelector, record -> Long.MIN_VALUE);
    }

    /** Returns the records of a bounded source by key. Each applies from its {@code activationTimeMillis} until the next of its key. */
    static <K, V> BroadcastSource<V, K, V> fromBounded(
            Source<V> source,
            Function<? super V, ? extends K> keySelector,
            ToLongFunction<? super V> activationTimeMillis) {
        return new BroadcastSource<>() {
            @Override
            public Source<V> getRecords() {
                return source;
            }

            @Override
            public BroadcastUpdate<K, V> decodeUpdate(V record) {
                return new BroadcastUpdate<>(
                        keySelector.apply(record), record, activationTimeMillis.applyAsLong(record));
            }
        };
    }

    /** Returns the same object for each call. */
    Source<T> getRecords();

    BroadcastUpdate<K, V> decodeUpdate(T record);

    /**
     * Returns 0 for a bounded source. A positive result declares that each update has the wall-clock time of its append, and that the
     * readers implement {@link SourceReader#requestEndOffsetAfterAppends}. That clock may be behind a worker's by a third of the result.
     */
    default long getActivationDelayMillis() {
        return 0;
    }

    /**
     * Checks the log's settings, and returns how long it keeps a record after a later one of the same key was appended. May block. The
     * readers of a log that has removed records must call {@link io.keylane.api.connector.SourceOutput#reportRemovedRecords}, and
     * {@code reportReplica} if it has several copies.
     *
     * @throws io.keylane.api.connector.ConnectorException if two readers of the log could get different values
     */
    default long discoverHistoryMillis() {
        return UNLIMITED_HISTORY;
    }

    /** Returns how long the log keeps a tombstone after it has removed the earlier records of its key. May block. */
    default long discoverTombstoneMillis() {
        return UNLIMITED_HISTORY;
    }

    /** Returns the check for one load of the log. By default, any key may have moved. */
    default PlacementCheck<T> createPlacementCheck(int partitionCount) {
        return new PlacementCheck<>() {
            @Override
            public void addRecord(T record, long timeMillis) {}

            @Override
            public long getMaxMovedTimeMillis() {
                return Long.MAX_VALUE;
            }
        };
    }
}
