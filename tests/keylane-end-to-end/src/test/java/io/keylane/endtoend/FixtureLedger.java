package io.keylane.endtoend;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.google.protobuf.Timestamp;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyContext;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.SideOutput;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.Timer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.AggregateFunction;
import io.keylane.api.state.AggregatingState;
import io.keylane.api.state.ListState;
import io.keylane.api.state.MapState;
import io.keylane.api.state.ReducingState;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import io.keylane.avro.AvroFormat;
import io.keylane.json.JsonFormat;
import io.keylane.protobuf.ProtobufFormat;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;

/** The operator of {@link FixtureJob} that has each kind of state, timer and serializer. It emits all that it reads. */
final class FixtureLedger implements KeyedFunction<String, Long, Long> {
    static final SideOutput<String> LINES = new SideOutput<>("lines");

    /** The first version of the job declared these components in the opposite order. */
    record Account(long lastNumber, String owner) {
        @Override
        public String toString() {
            return owner + "@" + lastNumber;
        }
    }

    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
    @JsonSubTypes(@JsonSubTypes.Type(value = Terminal.class, name = "terminal"))
    interface Channel {}

    record Terminal(long id) implements Channel {}

    record Purchase(Instant time, BigDecimal amount, Channel channel) {}

    private static final long FAR_FUTURE_MILLIS = 4_000_000_000_000L;
    private static final Schema SCHEMA =
            SchemaBuilder.record("Last").fields().requiredLong("number").endRecord();

    private static final ValueState<Account> ACCOUNT =
            ValueState.declare("account", Serializers.forRecord(Account.class));
    private static final ValueState<Purchase> JSON = ValueState.declare("json", JsonFormat.forClass(Purchase.class))
            .withTtl(Duration.ofDays(1), purchase -> purchase.time().toEpochMilli());
    private static final ValueState<GenericRecord> AVRO = ValueState.declare("avro", AvroFormat.forSchema(SCHEMA));
    private static final ValueState<Timestamp> PROTOBUF =
            ValueState.declare("protobuf", ProtobufFormat.forMessage(Timestamp.getDefaultInstance()));
    private static final MapState<Long, String> MAP = MapState.declare("map", Serializers.LONG, Serializers.STRING);
    private static final MapState<Long, Long> EXPIRING = MapState.declare(
                    "expiring", Serializers.LONG, Serializers.LONG)
            .withTtl(Duration.ofSeconds(10), FixtureJob::getEventTime);
    private static final ListState<Long> LIST = ListState.declare("list", Serializers.LONG);
    private static final ReducingState<Long> SUM = ReducingState.declare("sum", Long::sum, Serializers.LONG);
    private static final AggregatingState<Long, Integer, String> COUNT =
            AggregatingState.declare("count", new Counter(), Serializers.INTEGER);

    @Override
    public List<State<?>> getStates() {
        return List.of(ACCOUNT, JSON, AVRO, PROTOBUF, MAP, EXPIRING, LIST, SUM, COUNT);
    }

    @Override
    public Callback<Long> processRecord(String key, Long number, StateReader reader) {
        List<StateFuture<?>> reads = List.of(
                reader.read(ACCOUNT),
                reader.read(JSON),
                reader.read(AVRO),
                reader.readAll(MAP),
                reader.readAll(LIST),
                reader.read(SUM),
                reader.read(COUNT));
        StateFuture<Timestamp> message = reader.read(PROTOBUF);
        return context -> {
            context.emit(
                    LINES,
                    "record %d %s %d"
                            .formatted(
                                    number,
                                    reads.stream()
                                            .map(read -> String.valueOf(read.get()))
                                            .toList(),
                                    message.getOrDefault(Timestamp.getDefaultInstance())
                                            .getSeconds()));
            writeStates(key, number, context);
            context.emit(number);
        };
    }

    @Override
    public Callback<Long> processTimer(String key, Timer timer, StateReader reader) {
        return context -> context.emit(LINES, "timer %s %d %s".formatted(key, timer.timeMillis(), timer.tag()));
    }

    private static void writeStates(String key, long number, KeyContext<Long> context) {
        long timeMillis = FixtureJob.getEventTime(number);
        context.put(ACCOUNT, new Account(number, key));
        context.put(
                JSON,
                new Purchase(Instant.ofEpochMilli(timeMillis), BigDecimal.valueOf(number, 2), new Terminal(number)));
        context.put(AVRO, new GenericRecordBuilder(SCHEMA).set("number", number).build());
        context.put(PROTOBUF, Timestamp.newBuilder().setSeconds(number).build());
        context.put(MAP, number % 4, "é" + number);
        context.remove(MAP, (number + 2) % 4);
        context.add(SUM, number);
        context.add(COUNT, number);
        if (number % 10 == 0) {
            context.put(EXPIRING, number, number);
            context.append(LIST, number);
            context.setTimer(timeMillis + 5000, "after-" + number);
            context.setProcessingTimer(FAR_FUTURE_MILLIS, "audit");
        }
    }

    private static final class Counter implements AggregateFunction<Long, Integer, String> {
        @Override
        public Integer createAccumulator() {
            return 0;
        }

        @Override
        public Integer add(Long number, Integer count) {
            return count + 1;
        }

        @Override
        public String getResult(Integer count) {
            return "count=" + count;
        }
    }
}
