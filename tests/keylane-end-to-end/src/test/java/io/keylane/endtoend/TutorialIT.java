package io.keylane.endtoend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.keylane.launcher.local.LocalCluster;
import io.keylane.launcher.process.Installation;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Follows docs/guide/tutorial.md as a new user does. It clones the last commit by URL, installs it into a Maven repository of
 * its own, and builds and runs a new project outside the checkout, on the unpacked archive.
 */
class TutorialIT {
    private static final Path ROOT = Path.of(System.getProperty("keylane.root")).normalize();
    private static final Duration TIMEOUT = Duration.ofMinutes(15);

    @TempDir
    Path directory;

    @Test
    void showsOnlyCodeOfTheProject() throws IOException {
        StringBuilder sources = new StringBuilder();
        try (Stream<Path> files = Files.walk(ROOT.resolve("examples/tutorial/src"))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                sources.append(removeIndentation(Files.readString(file)));
            }
        }

        assertThat(readCodeBlocks("java")).isNotEmpty().allSatisfy(block -> assertThat(sources.toString())
                .contains(removeIndentation(block)));
    }

    @Test
    void runsAllCommandsFromAClone() throws Exception {
        assumeTrue(Files.exists(ROOT.resolve(".git")), "A source archive cannot be cloned");
        List<String> blocks = new ArrayList<>(readCodeBlocks("sh"));
        // Nothing after the installation may need the checkout.
        blocks.add(1, "rm -rf keylane-source\n");
        String script = String.join("", blocks)
                .replaceAll("keylane (run|cluster start) ", "$0--base-port " + Keylane.findFreePorts() + " ");
        Path logFile = directory.resolve("tutorial.log");
        ProcessBuilder builder = new ProcessBuilder("bash", "-euo", "pipefail", "-c", script)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile());
        builder.environment().put("KEYLANE_URL", "file://" + ROOT);
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        builder.environment()
                .merge(
                        "MAVEN_OPTS",
                        "-Dmaven.repo.local=" + createMavenRepository(),
                        (old, added) -> old + " " + added);

        Process process = builder.start();
        try {
            assertThat(process.waitFor(TIMEOUT.toSeconds(), TimeUnit.SECONDS))
                    .as("ends")
                    .isTrue();
            String log = Files.readString(logFile);
            assertThat(process.exitValue()).as("exit code; output:%n%s", log).isZero();
            assertThat(log).contains("Tests run: 4, Failures: 0, Errors: 0, Skipped: 0");
            // One run is embedded, and one is on a cluster.
            assertThat(log.lines().filter(line -> line.startsWith("{\"orderId\"")))
                    .containsExactlyElementsOf(
                            readCodeBlocks("json").get(0).repeat(2).lines().toList());
        } finally {
            process.descendants().forEach(ProcessHandle::destroyForcibly);
            process.destroyForcibly();
            new LocalCluster(Installation.getCurrent(), directory.resolve("orders/cluster")).killCluster();
        }
    }

    /** Links all groups but Keylane's to the repository of this build, so that nothing is downloaded twice. */
    private Path createMavenRepository() throws IOException {
        Path sharedRepository = Path.of(System.getProperty("keylane.maven-repository"));
        Path repository = directory.resolve("maven-repository");
        linkEntries(sharedRepository, repository, "io");
        linkEntries(sharedRepository.resolve("io"), repository.resolve("io"), "keylane");
        return repository;
    }

    private static void linkEntries(Path source, Path target, String excludedName) throws IOException {
        Files.createDirectories(target);
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(source, entry -> !entry.endsWith(excludedName))) {
            for (Path entry : entries) {
                Files.createSymbolicLink(target.resolve(entry.getFileName()), entry);
            }
        }
    }

    private static List<String> readCodeBlocks(String language) throws IOException {
        return Pattern.compile("```" + language + "\n(.*?)```", Pattern.DOTALL)
                .matcher(Files.readString(ROOT.resolve("docs/guide/tutorial.md")))
                .results()
                .map(match -> match.group(1))
                .toList();
    }

    private static String removeIndentation(String code) {
        return code.lines().map(String::strip).collect(Collectors.joining("\n"));
    }
}
