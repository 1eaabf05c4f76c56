package io.keylane.benchmarks.connector;

import com.google.protobuf.EnumValue;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import io.keylane.avro.AvroFormat;
import io.keylane.json.JsonFormat;
import io.keylane.kafka.SerdeFormat;
import io.keylane.protobuf.ProtobufFormat;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.kafka.common.serialization.Serdes;

/**
 * Writes and reads one {@link Order}, or its equivalent, in the format that the argument names. It reports the thread's
 * CPU time in the fastest of ten rounds, which other processes hardly affect.
 */
@SuppressWarnings("NullAway.Init") // The constructor selects a format.
public final class FormatBenchmark {
    private static final int ROUND_COUNT = 10;
    private static final int ITEMS_PER_ROUND = 1_000_000;

    private Serializer<Object> serializer;
    private Object value;
    private byte[] bytes;

    private FormatBenchmark(String format, int itemCount) {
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

    public static void main(String[] arguments) {
        for (int itemCount : new int[] {2, 2000}) {
            var benchmark = new FormatBenchmark(arguments[0], itemCount);
            ByteWriter writer = new ByteWriter();
            Object[] lastValue = new Object[1];
            long writeNanos = timeCall(ITEMS_PER_ROUND / itemCount, () -> {
                writer.truncate(0);
                benchmark.serializer.write(benchmark.value, writer);
            });
            long readNanos = timeCall(
                    ITEMS_PER_ROUND / itemCount, () -> lastValue[0] = benchmark.serializer.fromBytes(benchmark.bytes));
            if (!benchmark.value.equals(lastValue[0])) {
                throw new IllegalStateException("format=%s does not read what it wrote".formatted(arguments[0]));
            }
            System.out.printf(
                    "%s item_count=%d bytes=%d write_ns=%d read_ns=%d%n",
                    arguments[0], itemCount, writer.getSize(), writeNanos, readNanos);
        }
    }

    private static long timeCall(int callCount, Runnable call) {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long bestNanos = Long.MAX_VALUE;
        for (int round = 0; round < ROUND_COUNT; round++) {
            long startNanos = threads.getCurrentThreadCpuTime();
            for (int index = 0; index < callCount; index++) {
                call.run();
            }
            bestNanos = Math.min(bestNanos, threads.getCurrentThreadCpuTime() - startNanos);
        }
        return bestNanos / callCount;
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
    }
}
