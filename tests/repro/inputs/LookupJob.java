import com.google.protobuf.Mixin;
import com.google.protobuf.StringValue;
import io.keylane.api.*;
import io.keylane.api.function.*;
import io.keylane.api.serialization.*;
import io.keylane.api.state.*;
import io.keylane.avro.AvroFormat;
import io.keylane.kafka.*;
import io.keylane.protobuf.ProtobufFormat;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.*;
import org.apache.avro.Schema;
import org.apache.avro.generic.*;

/**
 * Counts the records of each Kafka key under a string, an Avro and a Protobuf key. After n records, the value states hold n, "recent" has the map keys
 * n - 4 to n, and "batch" the numbers since the last multiple of 7. Arguments: the bootstrap servers, and the names of further string operators.
 */
public final class LookupJob implements Job {
    private static final Schema KEY_SCHEMA = new Schema.Parser().parse("""
            {"type": "record", "name": "CardKey", "fields": [{"name": "card", "type": "string"}, {"name": "branch", "type": ["null", "long"]}]}""");
    private static final ValueState<Long> COUNT = ValueState.declare("count", Serializers.LONG);
    private static final ValueState<StringValue> SECRET = ValueState.declare("secret", ProtobufFormat.forMessage(StringValue.getDefaultInstance()));
    private static final MapState<Long, Long> RECENT = MapState.declare("recent", Serializers.LONG, Serializers.LONG);
    private static final ListState<Long> BATCH = ListState.declare("batch", Serializers.LONG);

    @Override
    public String getName() {
        return "LookupJob";
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        KafkaCluster kafka = KafkaCluster.builder(arguments.get(0)).build();
        DataStream<String> cards = graph.readFrom("input", KafkaSource.builder(kafka, "input").setFormerPartitionCounts().build())
                .map(record -> new String(record.key(), StandardCharsets.UTF_8));
        cards.keyBy(card -> card, Serializers.STRING, Serializers.STRING)
                .process("card", new CountFunction<>())
                .writeTo(KafkaSink.create(kafka, "output", (text, writer) -> writer.writeValue(text)));
        cards.keyBy(LookupJob::createAvroKey, AvroFormat.forSchema(KEY_SCHEMA), Serializers.STRING).process("avro", new CountFunction<>());
        cards.keyBy(card -> Mixin.newBuilder().setName(card).build(), ProtobufFormat.forMessage(Mixin.getDefaultInstance()), Serializers.STRING)
                .process("protobuf", new CountFunction<>());
        cards.filter(card -> card.startsWith("balance-"))
                .keyBy(card -> card, Serializers.STRING, Serializers.STRING)
                .process("account", new BalanceFunction());
        for (String name : arguments.subList(1, arguments.size())) {
            cards.keyBy(card -> card, Serializers.STRING, Serializers.STRING).process(name, new CountFunction<>());
        }
    }

    private static GenericRecord createAvroKey(String card) {
        return new GenericRecordBuilder(KEY_SCHEMA).set("card", card).set("branch", 9007199254740993L).build();
    }

    public record Balance(BigDecimal amount) {}

    /** Stores the number that follows "balance-" in the key. */
    static final class BalanceFunction implements KeyedFunction<String, String, String> {
        private static final ValueState<Balance> BALANCE = ValueState.declare("balance", Serializers.forRecord(Balance.class));

        @Override
        public List<State<?>> getStates() {
            return List.of(BALANCE);
        }

        @Override
        public Callback<String> processRecord(String key, String card, StateReader reader) {
            return context -> context.put(BALANCE, new Balance(new BigDecimal(key.substring("balance-".length()))));
        }
    }

    static final class CountFunction<K> implements KeyedFunction<K, String, String> {
        @Override
        public List<State<?>> getStates() {
            return List.of(COUNT, SECRET, RECENT, BATCH);
        }

        @Override
        public Callback<String> processRecord(K key, String card, StateReader reader) {
            StateFuture<Long> count = reader.read(COUNT);
            return context -> {
                long newCount = count.getOrDefault(0L) + 1;
                context.put(COUNT, newCount);
                context.put(SECRET, StringValue.of(card + "/" + newCount));
                context.put(RECENT, newCount, newCount);
                context.remove(RECENT, newCount - 5);
                if (newCount % 7 == 0) {
                    context.clear(BATCH);
                }
                context.append(BATCH, newCount);
                context.emit(card + "/" + newCount);
            };
        }
    }
}
