package io.keylane.endtoend;

import io.keylane.api.DataStream;
import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.KeyedStream;
import io.keylane.api.connector.Sink;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.window.Windows;
import io.keylane.files.JsonLinesSink;
import io.keylane.files.JsonLinesSource;
import io.keylane.json.JsonFormat;
import io.keylane.kafka.KafkaCluster;
import io.keylane.kafka.KafkaSink;
import io.keylane.kafka.KafkaSource;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * The job whose data is stored in {@code fixtures/}. Its names, types and results must not change. Its arguments are
 * {@code files END_OFFSET} or {@code kafka BOOTSTRAP_SERVERS}. No result depends on when the watermark advances.
 */
public final class FixtureJob implements Job {
    static final String NAME = "fixture";
    static final long SESSION_GAP_MILLIS = 205;

    @Override
    public String getName() {
        return NAME;
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        if (arguments.get(0).equals("files")) {
            JsonFormat<String> format = JsonFormat.forClass(String.class);
            Sink<String> sink = JsonLinesSink.create(Path.of("output"), format);
            graph.readFrom("notes", JsonLinesSource.create(Path.of("notes.jsonl"), format))
                    .writeTo(sink);
            addOperators(graph.readFrom("numbers", new OffsetSource(Long.parseLong(arguments.get(1)))), sink);
        } else {
            KafkaCluster kafka = KafkaCluster.builder(arguments.get(1)).build();
            Sink<String> sink = KafkaSink.create(kafka, "results", (line, writer) -> {
                writer.writeKey(line.substring(0, 8));
                writer.writeValue(line);
                writer.addHeader("length", Integer.toString(line.length()));
            });
            var source = KafkaSource.builder(kafka, "numbers").build().decodeValues(Serializers.LONG);
            addOperators(graph.readFrom("numbers", source), sink);
        }
    }

    static long getEventTime(long number) {
        return 1_700_000_000_000L + 10 * number;
    }

    /** Each key occurs in at most 700 consecutive numbers, so some keys end before a resume and others span it. */
    static String selectKey(long number) {
        return "cärd-" + (number % 7 + number / 100);
    }

    private static void addOperators(DataStream<Long> source, Sink<String> sink) {
        KeyedStream<String, Long> numbers = source.withEventTime(FixtureJob::getEventTime, Duration.ZERO)
                .keyBy(FixtureJob::selectKey, Serializers.STRING, Serializers.LONG);
        DataStream<Long> processed = numbers.process("ledger", new FixtureLedger());
        processed.getSideOutput(FixtureLedger.LINES).writeTo(sink);
        processed
                .keyBy(number -> number % 3, Serializers.LONG, Serializers.LONG)
                .window(
                        Windows.createSliding(Duration.ofMillis(1400), Duration.ofMillis(700)),
                        FixtureJob::getEventTime)
                .reduce("chained-sums", Long::sum)
                .map(sum -> "sum %d %d %d".formatted(sum.key(), sum.window().startMillis(), sum.value()))
                .writeTo(sink);
        numbers.window(Windows.createSessions(Duration.ofMillis(SESSION_GAP_MILLIS)), FixtureJob::getEventTime)
                .countRecords("sessions")
                .map(count ->
                        "session %s %d %d".formatted(count.key(), count.window().startMillis(), count.value()))
                .writeTo(sink);
        numbers.window(Windows.createTumbling(Duration.ofMillis(1700)), FixtureJob::getEventTime)
                .withAllowedLateness(Duration.ofMillis(3000))
                .<String>process("batches", (key, window, batch, output) -> output.emit("batch " + key + " " + batch))
                .writeTo(sink);
    }
}
