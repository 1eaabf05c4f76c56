package io.keylane.testing;

import io.keylane.api.DataStream;
import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.connector.Destination;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.Sink;
import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceReader;
import io.keylane.api.connector.StreamWriter;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.SideOutput;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** Runs one keyed function over the source "events", with a source and a sink that must never be opened. */
record TestJob(Supplier<KeyedFunction<String, TestJob.Event, Object>> functions) implements Job {
    record Event(String key, long timeMillis) {}

    static final Serializer<Event> EVENT_SERIALIZER = Serializers.forRecord(Event.class);
    static final SideOutput<Object> SIDE_OUTPUT = new SideOutput<>("side");

    private enum UnusableConnector implements Source<Event>, Sink<Object>, Destination {
        INSTANCE;

        @Override
        public List<PartitionOffset> discoverPartitions() {
            throw new UnsupportedOperationException();
        }

        @Override
        public SourceReader<Event> openReader(List<PartitionOffset> partitions, Runnable wakeUp) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Destination getDestination() {
            return this;
        }

        @Override
        public void open() {
            throw new UnsupportedOperationException();
        }

        @Override
        public void encodeRecord(Object record, ByteWriter writer) {
            throw new UnsupportedOperationException();
        }

        @Override
        public StreamWriter openStream(String jobInstanceId, int streamIndex) {
            throw new UnsupportedOperationException();
        }
    }

    @Override
    public String getName() {
        return "test";
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        DataStream<Object> output = graph.readFrom("events", UnusableConnector.INSTANCE)
                .withEventTime(Event::timeMillis, Duration.ZERO)
                .keyBy(Event::key, Serializers.STRING, EVENT_SERIALIZER)
                .process("function", functions.get());
        output.writeTo(UnusableConnector.INSTANCE);
        output.getSideOutput(SIDE_OUTPUT).writeTo(UnusableConnector.INSTANCE);
    }
}
