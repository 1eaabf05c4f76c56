package io.keylane.testing;

import io.keylane.api.DataStream;
import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.KeyedStream;
import io.keylane.api.serialization.Serializers;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** A job whose graph a lambda defines. */
record GraphJob(Consumer<JobGraph> definition) implements Job {
    @Override
    public String getName() {
        return "test";
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        definition.accept(graph);
    }

    static DataStream<TestJob.Event> readEvents(JobGraph graph, String sourceName) {
        return graph.readFrom(sourceName, Placeholders.createSource(TestJob.Event.class));
    }

    /** Each event moves the watermark to 1 ms below its time. */
    static DataStream<TestJob.Event> readTimedEvents(JobGraph graph, String sourceName) {
        return readEvents(graph, sourceName).withEventTime(TestJob.Event::timeMillis, Duration.ZERO);
    }

    static KeyedStream<String, TestJob.Event> keyEvents(DataStream<TestJob.Event> events) {
        return events.keyBy(TestJob.Event::key, Serializers.STRING, TestJob.EVENT_SERIALIZER);
    }
}
