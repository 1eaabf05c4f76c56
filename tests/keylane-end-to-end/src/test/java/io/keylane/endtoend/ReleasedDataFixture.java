package io.keylane.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.json.JsonFormat;
import io.keylane.launcher.local.LocalCluster;
import io.keylane.launcher.process.Installation;
import io.keylane.node.security.ClusterAuthority;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** An archive of {@code fixtures/}, with its clusters and expected output. */
abstract class ReleasedDataFixture extends AccountClusterFixture {
    static final Duration OUTPUT_TIMEOUT = Duration.ofMinutes(1);

    private static final JsonFormat<String> LINE_FORMAT = JsonFormat.forClass(String.class);

    Path fixtureDirectory;

    void extractArchive(String archiveName) throws IOException {
        fixtureDirectory = directory.resolveSibling("fixtures");
        Path archive =
                Path.of(System.getProperty("keylane.root"), "tests/keylane-end-to-end/fixtures", archiveName + ".zip");
        try (FileSystem zip = FileSystems.newFileSystem(archive);
                Stream<Path> entries = Files.walk(zip.getPath("/"))) {
            for (Path entry : entries.toList()) {
                Files.copy(entry, Path.of(fixtureDirectory + entry.toString()));
            }
        }
    }

    void selectCluster(String name) {
        directory = fixtureDirectory.resolve(name).resolve("cluster");
        cluster = new LocalCluster(Installation.getCurrent(), directory);
    }

    /** The archive has the cluster's id, but no credentials. */
    void selectStoredCluster(String name) throws IOException {
        selectCluster(name);
        ClusterAuthority.createCluster(directory.resolve("security"));
        Files.write(
                directory.resolve("security/cluster.id"), Files.readAllBytes(directory.resolveSibling("cluster.id")));
        assertThat(cluster.readManifest().nodes()).hasSize(8);
    }

    List<String> readFileOutput() {
        return readLines(directory.resolveSibling("output"), "*.jsonl");
    }

    List<String> readExpectedOutput() {
        return readLines(fixtureDirectory, "expected-output.jsonl");
    }

    List<String> readOutputBeforeSavepoint() {
        return readLines(fixtureDirectory, "output-before-savepoint.jsonl");
    }

    private static List<String> readLines(Path parent, String glob) {
        List<String> lines = new ArrayList<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(parent, glob)) {
            for (Path file : files) {
                Files.readAllLines(file).forEach(line -> lines.add(LINE_FORMAT.fromJson(line)));
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return lines;
    }
}
