import io.keylane.api.*;
import io.keylane.api.connector.*;
import io.keylane.api.function.*;
import io.keylane.api.serialization.*;
import io.keylane.api.state.*;
import io.keylane.kafka.*;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Counts the records of each key in the topics "input-.*", and writes "COUNT/VALUE" to the topics "first" and "second".
 * Arguments: the bootstrap servers, and "TOPIC=OFFSET,OFFSET,..." for each topic with end offsets. "wrapped" hides the ranges and start offsets.
 * "table" adds a broadcast state.
 */
public final class PatternJob implements Job {
    record Event(String key, String value) {}

    private static final ValueState<Long> COUNT = ValueState.declare("count", Serializers.LONG);

    @Override
    public String getName() {
        return "PatternJob";
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        KafkaCluster kafka = KafkaCluster.builder(arguments.get(0)).build();
        if (arguments.contains("table")) {
            graph.broadcast("rules", KafkaBroadcastSource.create(kafka, "rules", Serializers.STRING, Serializers.STRING));
        }
        DataStream<Event> results = KafkaTopics.readTopics(graph, "input", KafkaTopics.findTopics(kafka, Pattern.compile("input-.*")),
                        topic -> createSource(kafka, topic, arguments))
                .keyBy(Event::key, Serializers.STRING, Serializers.forRecord(Event.class))
                .process("counter", new Counter());
        for (String topic : List.of("first", "second")) {
            results.writeTo(KafkaSink.create(kafka, topic,
                    (result, writer) -> {
                        writer.writeKey(result.key());
                        writer.writeValue(result.value());
                    }));
        }
    }

    private static Source<Event> createSource(KafkaCluster kafka, String topic, List<String> arguments) {
        var builder = KafkaSource.builder(kafka, topic);
        for (String argument : arguments) {
            if (argument.startsWith(topic + "=")) {
                Map<Integer, Long> endOffsets = new HashMap<>();
                for (String offset : argument.split("=")[1].split(",")) {
                    endOffsets.put(endOffsets.size(), Long.valueOf(offset));
                }
                builder.endAtOffsets(endOffsets);
            }
        }
        Source<Event> source = builder.build().decodeRecords(record ->
                new Event(new String(record.key(), StandardCharsets.UTF_8), new String(record.value(), StandardCharsets.UTF_8)));
        return arguments.contains("wrapped") ? new ZeroStartSource(source) : source;
    }

    record ZeroStartSource(Source<Event> source) implements Source<Event> {
        @Override
        public List<PartitionOffset> discoverPartitions() {
            return source.discoverPartitions().stream().map(found -> new PartitionOffset(found.partition(), found.identity(), 0)).toList();
        }

        @Override
        public List<PartitionBoundary> discoverBoundaries(String identity, int partitionCount) {
            return source.discoverBoundaries(identity, partitionCount);
        }

        @Override
        public KeyMovement discoverKeyMovement() {
            return source.discoverKeyMovement();
        }

        @Override
        public void setAlignment(ReaderAlignment alignment) {
            source.setAlignment(alignment);
        }

        @Override
        public SourceReader<Event> openReader(List<PartitionOffset> partitions, Runnable wakeUp) {
            return source.openReader(partitions, wakeUp);
        }
    }

    static final class Counter implements KeyedFunction<String, Event, Event> {
        @Override
        public List<State<?>> getStates() {
            return List.of(COUNT);
        }

        @Override
        public Callback<Event> processRecord(String key, Event event, StateReader reader) {
            StateFuture<Long> stored = reader.read(COUNT);
            return context -> {
                long count = stored.getOrDefault(0L) + 1;
                context.put(COUNT, count);
                context.emit(new Event(key, count + "/" + event.value()));
            };
        }
    }
}
