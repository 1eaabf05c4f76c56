import io.keylane.api.*;
import io.keylane.api.rolling.*;
import io.keylane.api.serialization.Serializers;
import io.keylane.kafka.*;
import io.keylane.sketches.*;
import java.time.Duration;
import java.util.*;
import java.util.function.BiFunction;

/**
 * Reads the topics "a" and "b", and copies their ids. Each option "state-NAME=SHAPE/TOPICS/WINDOWS/LATENESS[/OFFSETS]" declares an operator with a
 * rolling state, both of that name. SHAPE is plain or chained, times are in minutes, and OFFSETS start a backfill of the first topic.
 */
public final class RollingJob extends EventJob {
    void defineOperators(JobGraph graph, KafkaCluster kafka, Map<String, String> options) {
        Map<String, DataStream<Event>> sources = new HashMap<>(), streams = new HashMap<>();
        for (String topic : List.of("a", "b")) {
            sources.put(topic, graph.readFrom(topic, createSource(kafka, topic)));
            streams.put(topic, writeEvents(kafka, "input", sources.get(topic).withEventTime(Event::time, Duration.ofMinutes(1))));
        }
        keyEvents(streams.get("a").union(streams.get("b")), Event::key).window(io.keylane.api.window.Windows.createTumbling(Duration.ofDays(1000)), Event::time)
                .countRecords("total");
        new TreeMap<>(options).forEach((option, declaration) -> {
            if (!option.startsWith("state-")) return;
            String name = option.substring(6);
            String[] fields = declaration.split("/");
            Duration[] windows = Arrays.stream(fields[2].split(",")).map(minutes -> Duration.ofMinutes(Long.parseLong(minutes))).toArray(Duration[]::new);
            RollingState<Event> state = RollingState.builder(name, Event::time).setWindows(windows).setAllowedLateness(Duration.ofMinutes(Long.parseLong(fields[3])))
                    .addStatistics("value", Event::value).addFeature("items", Sketches.countDistinct((Event event) -> "item-" + event.type()))
                    .addFeature("top", Sketches.findFrequentItems((Event event) -> "item-" + event.type(), 1)).build();
            BiFunction<Event, RollingValues, String> formatter = (event, values) -> {
                StringBuilder line = new StringBuilder("result %s %d %s".formatted(name, event.id(), values.isComplete()));
                for (Duration window : windows) {
                    LongStatistics value = values.getStatistics("value", window);
                    FrequentItems top = values.getValue("top", window, FrequentItems.class);
                    line.append(" %d,%d,%d,%d,%d,%s,%s,%d,%d,%d".formatted(window.toMinutes(), value.count(), value.sum(), value.min(), value.max(), value.mean(),
                            value.variance(), values.getCount("items", window), top.items().isEmpty() ? 0 : top.items().get(0).count(), top.maxError()));
                }
                return line.toString();
            };
            DataStream<Event> events = Arrays.stream(fields[1].split(",")).map(streams::get).reduce(DataStream::union).orElseThrow();
            if (fields[0].equals("chained")) {
                events = keyEvents(events, Event::key).aggregateRolling(name + "-first",
                        RollingState.builder("first", Event::time).setWindows(Duration.ofMinutes(1)).addCount("count").build(), (event, values) -> event);
            }
            DataStream<String> results = fields.length == 4 ? keyEvents(events, Event::key).aggregateRolling(name, state, formatter)
                    : keyEvents(events, Event::key).aggregateRolling(name, state, keyEvents(Backfill.builder(sources.get(fields[1].split(",")[0]),
                            Arrays.stream(fields[4].split(",")).map(Long::valueOf).toList()).setMaxRate(300).readRecords(state), Event::key), formatter);
            results.writeTo(KafkaSink.create(kafka, "output", (line, writer) -> writer.writeValue(line)));
        });
    }
}
