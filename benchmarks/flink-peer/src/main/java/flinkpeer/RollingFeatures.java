package flinkpeer;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.file.src.FileSource;
import org.apache.flink.connector.file.src.reader.TextLineInputFormat;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.Schema;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.types.Row;

/** The mode "rolling" of {@code benchmarks/features}, with OVER windows. Arguments: rocksdb|hashmap INPUT OUTPUT_DIRECTORY DATA_DIRECTORY TASK_COUNT. */
public final class RollingFeatures {
    record InputLine(
            long id, String card, String merchant, long amount, boolean declined, boolean foreign, long time) {}

    private static final ObjectReader PAYMENTS = new ObjectMapper().readerFor(InputLine.class);

    /** A range includes both of its ends. */
    private static final List<String> RANGES =
            List.of("0 00:04:59.999", "0 00:59:59.999", "0 23:59:59.999", "29 23:59:59.999");

    private static final List<String> FEATURES = List.of(
            "COUNT(*)",
            "SUM(amount)",
            "MIN(amount)",
            "MAX(amount)",
            "AVG(CAST(amount AS DOUBLE))",
            "VAR_POP(CAST(amount AS DOUBLE))",
            "SUM(IF(is_foreign, 1, 0))",
            "SUM(IF(is_foreign, amount, 0))",
            "SUM(IF(declined, 1, 0))",
            "COUNT(DISTINCT merchant)");

    private RollingFeatures() {}

    public static void main(String[] arguments) throws Exception {
        Map<String, String> values = new HashMap<>();
        Main.loadProperties("/common.properties", values);
        Main.loadProperties("/local.properties", values);
        values.put("state.backend.type", arguments[0]);
        values.put(
                "execution.checkpointing.dir",
                Path.of(arguments[3], "checkpoints").toUri().toString());
        values.put(
                "io.tmp.dirs",
                Files.createDirectories(Path.of(arguments[3], "tmp")).toString());
        values.put("parallelism.default", arguments[4]);
        var environment = StreamExecutionEnvironment.createLocalEnvironment(Configuration.fromMap(values));
        var tables = StreamTableEnvironment.create(environment);
        var source = FileSource.forRecordStreamFormat(
                        new TextLineInputFormat(), new org.apache.flink.core.fs.Path(arguments[1]))
                .build();
        var payments = environment
                .fromSource(source, WatermarkStrategy.noWatermarks(), "payments")
                .setParallelism(1)
                .map(
                        RollingFeatures::parsePayment,
                        Types.ROW_NAMED(
                                new String[] {"id", "card", "merchant", "amount", "declined", "is_foreign", "millis"},
                                Types.LONG,
                                Types.STRING,
                                Types.STRING,
                                Types.LONG,
                                Types.BOOLEAN,
                                Types.BOOLEAN,
                                Types.LONG))
                .setParallelism(1);
        tables.createTemporaryView(
                "payments",
                payments,
                Schema.newBuilder()
                        .columnByExpression("event_time", "TO_TIMESTAMP_LTZ(millis, 3)")
                        .watermark("event_time", "event_time - INTERVAL '1' SECOND")
                        .build());
        List<String> lines = new ArrayList<>();
        try (var rows = tables.executeSql(createQuery()).collect()) {
            rows.forEachRemaining(row -> lines.add("{\"card\":\"%s\",\"id\":%s,\"values\":%s}"
                    .formatted(
                            row.getField(0),
                            row.getField(1),
                            IntStream.range(2, row.getArity())
                                    .mapToObj(row::getField)
                                    .toList())));
        }
        Files.write(Files.createDirectories(Path.of(arguments[2])).resolve("part.jsonl"), lines);
    }

    /** In a streaming query, all aggregates of one SELECT must have the same window. */
    private static String createQuery() {
        String query = "payments";
        List<String> names = new ArrayList<>();
        for (String range : RANGES) {
            StringBuilder columns = new StringBuilder();
            for (String feature : FEATURES) {
                columns.append(", %s OVER w AS f%d".formatted(feature, names.size()));
                names.add("f" + names.size());
            }
            query =
                    "(SELECT *%s FROM %s WINDOW w AS (PARTITION BY card ORDER BY event_time RANGE BETWEEN INTERVAL '%s' DAY TO SECOND(3) PRECEDING AND CURRENT ROW))"
                            .formatted(columns, query, range);
        }
        return "SELECT card, id, %s FROM %s WHERE MOD(id, 1000) = 0".formatted(String.join(", ", names), query);
    }

    private static Row parsePayment(String text) throws IOException {
        InputLine line = PAYMENTS.readValue(text);
        return Row.of(
                line.id(), line.card(), line.merchant(), line.amount(), line.declined(), line.foreign(), line.time());
    }
}
