package io.keylane.benchmarks.connector;

import com.google.protobuf.EnumValue;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import io.keylane.avro.AvroFormat;
import io.keylane.json.JsonFormat;
import io.keylane.kafka.SerdeFormat;
import io.keylane.protobuf.ProtobufFormat;
import java.util.concurrent.TimeUnit;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.kafka.common.serialization.Serdes;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** Writes and reads one {@link Order}, or its equivalent, in each format. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Fork(1)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 3, time = 500, timeUnit = TimeUnit.MILLISECONDS)
@SuppressWarnings("NullAway.Init") // JMH sets the parameters and calls the setup.
public class FormatBenchmark {
    @Param({"record", "json", "avro", "protobuf", "serde"})
    String format;

    @Param({"2", "2000"})
    int itemCount;

    private final ByteWriter writer = new ByteWriter();
    private Serializer<Object> serializer;
    private Object value;
    private byte[] bytes;

    @Setup
    public void createValue() {
        Order order = Order.createOrder(itemCount);
        Serializer<Order> recordFormat = Serializers.forRecord(Order.class);
        switch (format) {
            case "record" -> selectFormat(recordFormat, order);
            case "json" -> selectFormat(JsonFormat.forClass(Order.class), order);
            case "avro" -> selectAvro(order);
            case "protobuf" -> selectProtobuf(order);
            // The difference from "record" is the cost of the adapter.
            case "serde" ->
                selectFormat(
                        SerdeFormat.forSerde(
                                "orders",
                                Serdes.<Order>serdeFrom(
                                        (topic, record) -> recordFormat.toBytes(record),
                                        (topic, data) -> recordFormat.fromBytes(data))),
                        order);
            default -> throw new IllegalArgumentException("format=%s is unknown".formatted(format));
        }
    }

    @Benchmark
    public int writeValue() {
        writer.truncate(0);
        serializer.write(value, writer);
        return writer.getSize();
    }

    @Benchmark
    public Object readValue() {
        return serializer.fromBytes(bytes);
    }

    private void selectAvro(Order order) {
        Schema itemSchema = SchemaBuilder.record("Item")
                .fields()
                .requiredString("name")
                .requiredInt("number")
                .endRecord();
        Schema schema = SchemaBuilder.record("Order")
                .fields()
                .requiredString("name")
                .name("items")
                .type(Schema.createArray(itemSchema))
                .noDefault()
                .endRecord();
        var items = order.items().stream()
                .map(item -> new GenericRecordBuilder(itemSchema)
                        .set("name", item.name())
                        .set("number", item.number())
                        .build())
                .toList();
        selectFormat(
                AvroFormat.forSchema(schema),
                new GenericRecordBuilder(schema)
                        .set("name", order.name())
                        .set("items", items)
                        .build());
    }

    /** This generated message of the library has the fields of an order. */
    private void selectProtobuf(Order order) {
        var builder = com.google.protobuf.Enum.newBuilder().setName(order.name());
        order.items()
                .forEach(item -> builder.addEnumvalue(
                        EnumValue.newBuilder().setName(item.name()).setNumber(item.number())));
        selectFormat(ProtobufFormat.forMessage(builder.build()), builder.build());
    }

    @SuppressWarnings("unchecked") // The serializer receives only this value.
    private <T> void selectFormat(Serializer<T> typedSerializer, T typedValue) {
        serializer = (Serializer<Object>) typedSerializer;
        value = typedValue;
        bytes = typedSerializer.toBytes(typedValue);
        if (!typedSerializer.fromBytes(bytes).equals(typedValue)) {
            throw new IllegalStateException("format=%s does not read what it wrote".formatted(format));
        }
    }
}
