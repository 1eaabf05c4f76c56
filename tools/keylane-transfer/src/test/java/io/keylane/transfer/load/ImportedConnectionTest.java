package io.keylane.transfer.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.DataStream;
import io.keylane.api.JobGraph;
import io.keylane.api.connector.Source;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.window.Windows;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImportedConnectionTest {
    /** Expected to fail: the export's operators have one watermark, and it does not say that they were not connected. */
    @Test
    @SuppressWarnings("unchecked") // The test does not call the source.
    void refusesImportThatConnectsExistingOperators(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("state.jsonl"), """
                {"format_version":3,"checkpoint":"1-5","key_group_count":1,"min_watermark":100000,\
                "source_offsets":[{"source":"input","partition":0,"offset":7}],\
                "operators":[{"name":"first"},{"name":"second"}]}
                """);
        Source<Long> source = (Source<Long>) Proxy.newProxyInstance(
                Source.class.getClassLoader(), new Class<?>[] {Source.class}, (proxy, method, arguments) -> {
                    throw new UnsupportedOperationException(method.getName());
                });
        JobGraph graph = new JobGraph();
        addWindow(
                addWindow(graph.readFrom("input", source).withEventTime(time -> time, Duration.ZERO), "first"),
                "second");

        // A refusal fails this test here.
        try (var export = new ExportFiles(List.of(file), graph)) {
            assertThatThrownBy(() -> assertThat(export.getWatermarks(1)[0]).isLessThanOrEqualTo(99_500))
                    .isInstanceOf(AssertionError.class);
        }
    }

    private static DataStream<Long> addWindow(DataStream<Long> records, String name) {
        return records.keyBy(time -> time, Serializers.LONG, Serializers.LONG)
                .window(Windows.createTumbling(Duration.ofSeconds(1)), time -> time)
                .withAllowedLateness(Duration.ofMillis(500))
                .countRecords(name)
                .map(result -> result.window().getMaxTimeMillis());
    }
}
