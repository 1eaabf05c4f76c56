import io.keylane.api.*;
import io.keylane.api.broadcast.*;
import io.keylane.api.connector.*;
import io.keylane.api.function.*;
import io.keylane.api.serialization.*;
import io.keylane.api.state.*;
import io.keylane.json.JsonFormat;
import io.keylane.kafka.*;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Reads a key of the table "rules" at each input record's append time, and writes "OFFSET;RULE_KEY;TIME;VALUE". Arguments: the bootstrap servers, and
 * optionally "json-keys", or "end-offsets=OFFSET,OFFSET,..." for a table of a bounded source. "wrapped" before that hides its ranges and start offsets.
 */
public final class TableJob implements Job {
    record Request(String card, long offset, long timeMillis) {}

    public record RuleKey(String bank, String card) implements Comparable<RuleKey> {
        @Override
        public int compareTo(RuleKey other) {
            return Comparator.comparing(RuleKey::bank).thenComparing(RuleKey::card).compare(this, other);
        }
    }

    @Override
    public String getName() {
        return "TableJob";
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        KafkaCluster kafka = KafkaCluster.builder(arguments.get(0)).build();
        String option = arguments.get(arguments.size() - 1);
        RuleReader<?> ruleReader = option.startsWith("end-offsets=")
                ? createBoundedReader(graph, kafka, option.split("=")[1].split(","), arguments.contains("wrapped"))
                : arguments.contains("json-keys")
                ? createReader(graph, kafka, JsonFormat.forClass(RuleKey.class), card -> new RuleKey("bank", card))
                : createReader(graph, kafka, Serializers.STRING, card -> card);
        graph.readFrom("input", KafkaSource.builder(kafka, "input").setFormerPartitionCounts().build())
                .map(record -> new Request(new String(record.key(), StandardCharsets.UTF_8), record.offset(), record.timestamp()))
                .keyBy(Request::card, Serializers.STRING, Serializers.forRecord(Request.class))
                .process("reader", ruleReader)
                .writeTo(KafkaSink.create(kafka, "output", (text, writer) -> writer.writeValue(text)));
    }

    /** The value of a rule is its key. */
    private static RuleReader<String> createBoundedReader(JobGraph graph, KafkaCluster kafka, String[] offsets, boolean isWrapped) {
        Map<Integer, Long> endOffsets = new HashMap<>();
        for (String offset : offsets) {
            endOffsets.put(endOffsets.size(), Long.valueOf(offset));
        }
        var rules = KafkaSource.builder(kafka, "rules").endAtOffsets(endOffsets).build()
                .decodeRecords(record -> new String(record.key(), StandardCharsets.UTF_8));
        if (isWrapped) {
            rules = new ZeroStartSource(rules);
        }
        return new RuleReader<>(graph.broadcast("rules", BroadcastSource.<String, String>fromBounded(rules, rule -> rule)), card -> card);
    }

    private static <K extends Comparable<? super K>> RuleReader<K> createReader(
            JobGraph graph, KafkaCluster kafka, Serializer<K> keyFormat, Function<String, K> createKey) {
        return new RuleReader<>(graph.broadcast("rules", KafkaBroadcastSource.create(kafka, "rules", keyFormat, Serializers.STRING)), createKey);
    }

    record ZeroStartSource(Source<String> source) implements Source<String> {
        @Override
        public List<PartitionOffset> discoverPartitions() {
            return source.discoverPartitions().stream().map(found -> new PartitionOffset(found.partition(), found.identity(), 0)).toList();
        }

        @Override
        public void setAlignment(ReaderAlignment alignment) {
            source.setAlignment(alignment);
        }

        @Override
        public SourceReader<String> openReader(List<PartitionOffset> partitions, Runnable wakeUp) {
            return source.openReader(partitions, wakeUp);
        }
    }

    record RuleReader<K extends Comparable<? super K>>(BroadcastState<K, String> rules, Function<String, K> createKey)
            implements KeyedFunction<String, Request, String> {
        @Override
        public List<State<?>> getStates() {
            return List.of();
        }

        @Override
        public Callback<String> processRecord(String card, Request request, StateReader reader) {
            var rule = reader.read(rules, createKey.apply(card), request.timeMillis());
            return context -> context.emit(request.offset() + ";" + card + ";" + request.timeMillis() + ";" + rule.get());
        }
    }
}
