package io.keylane.testing;

import io.keylane.api.broadcast.BroadcastSource;
import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.Destination;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.Sink;
import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceReader;
import io.keylane.api.serialization.ByteWriter;
import java.util.List;

/** A source and a sink for a job that only a {@link JobHarness} runs, such as one that tests a single function. */
public final class Placeholders {
    private static final Destination DESTINATION = (jobInstanceId, streamIndex) -> {
        throw createError();
    };

    private Placeholders() {}

    public static <T> Source<T> createSource(Class<T> recordClass) {
        return new Source<>() {
            @Override
            public List<PartitionOffset> discoverPartitions() {
                throw createError();
            }

            @Override
            public SourceReader<T> openReader(List<PartitionOffset> partitions, Runnable wakeUp) {
                throw createError();
            }

            @Override
            public String toString() {
                return "a placeholder source of " + recordClass.getName();
            }
        };
    }

    public static <K, V> BroadcastSource<?, K, V> createBroadcastSource(Class<K> keyClass, Class<V> valueClass) {
        return BroadcastSource.fromBounded(createSource(valueClass), keyClass::cast);
    }

    public static Sink<Object> createSink() {
        return new Sink<>() {
            @Override
            public Destination getDestination() {
                return DESTINATION;
            }

            @Override
            public void open() {
                throw createError();
            }

            @Override
            public void encodeRecord(Object record, ByteWriter writer) {
                throw createError();
            }
        };
    }

    private static ConnectorException createError() {
        return new ConnectorException("A placeholder source or sink works only in a JobHarness");
    }
}
