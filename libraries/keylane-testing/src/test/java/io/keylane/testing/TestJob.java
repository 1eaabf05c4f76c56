package io.keylane.testing;

import io.keylane.api.DataStream;
import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.SideOutput;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** Runs one keyed function over the source "events". */
record TestJob(Supplier<KeyedFunction<String, TestJob.Event, Object>> functions) implements Job {
    record Event(String key, long timeMillis) {}

    static final Serializer<Event> EVENT_SERIALIZER = Serializers.forRecord(Event.class);
    static final SideOutput<Object> SIDE_OUTPUT = new SideOutput<>("side");

    @Override
    public String getName() {
        return "test";
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        DataStream<Object> output = graph.readFrom("events", Placeholders.createSource(Event.class))
                .withEventTime(Event::timeMillis, Duration.ZERO)
                .keyBy(Event::key, Serializers.STRING, EVENT_SERIALIZER)
                .process("function", functions.get());
        output.writeTo(Placeholders.createSink());
        output.getSideOutput(SIDE_OUTPUT).writeTo(Placeholders.createSink());
    }
}
