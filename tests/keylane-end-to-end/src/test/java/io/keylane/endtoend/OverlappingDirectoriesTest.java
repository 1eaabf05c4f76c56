package io.keylane.endtoend;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.DataStream;
import io.keylane.api.JobGraph;
import io.keylane.api.connector.ConnectorException;
import io.keylane.engine.worker.PreparedJob;
import io.keylane.files.JsonLinesSink;
import io.keylane.files.JsonLinesSource;
import io.keylane.json.JsonFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A sink is written as {@code DIRECTORY} or {@code DIRECTORY:SUBDIRECTORY}. */
class OverlappingDirectoriesTest {
    private static final JsonFormat<Integer> FORMAT = JsonFormat.forClass(Integer.class);

    @TempDir
    Path directory;

    @BeforeEach
    void createLinks() throws IOException {
        Path alerts = Files.createDirectories(directory.resolve("output/alerts"));
        Files.createSymbolicLink(directory.resolve("link"), directory.resolve("output"));
        Files.createSymbolicLink(directory.resolve("output/alias"), alerts);
    }

    @ParameterizedTest
    @CsvSource({
        "output:alerts, output/alerts",
        "output:new, output/new",
        "output:alerts, link/alerts",
        "output:alerts, link:scores",
        "output:alerts, output:alias",
        "output, link"
    })
    void refusesTwoPathsToOneDirectory(String firstSink, String secondSink) {
        assertThatThrownBy(() -> openSinks(firstSink, secondSink))
                .isInstanceOf(ConnectorException.class)
                .hasMessageContainingAll(directory.toString(), "which are the same");
    }

    @ParameterizedTest
    @CsvSource({
        "output:alerts, output:alerts",
        "output:alerts, output:scores",
        "output, output:alerts",
        "output, output/alerts",
        "link:scores, output/alerts",
        "link, link"
    })
    void acceptsEqualPathsAndSeparateDirectories(String firstSink, String secondSink) {
        assertThatCode(() -> openSinks(firstSink, secondSink)).doesNotThrowAnyException();
    }

    private void openSinks(String... sinks) {
        var graph = new JobGraph();
        DataStream<Integer> input = graph.readFrom("input", JsonLinesSource.create(directory, FORMAT));
        for (String sink : sinks) {
            String[] names = sink.split(":", -1);
            Path root = directory.resolve(names[0]);
            input.writeTo((names.length == 1
                            ? JsonLinesSink.create(root, FORMAT)
                            : JsonLinesSink.create(root, names[1], FORMAT))
                    .withRolling(1 << 20, Duration.ofSeconds(1)));
        }
        PreparedJob.openSinks(graph);
    }
}
