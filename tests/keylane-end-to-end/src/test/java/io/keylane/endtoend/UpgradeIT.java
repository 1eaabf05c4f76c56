package io.keylane.endtoend;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.json.JsonFormat;
import io.keylane.launcher.local.LocalNode;
import io.keylane.worker.WorkerConfiguration;
import java.io.File;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.spi.ToolProvider;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Upgrades a job under load to other jars, whose classes have the same names but declare other state, and then restores
 * it. Its output directory must hold each result once.
 */
class UpgradeIT extends AccountClusterFixture {
    static final int KEY_COUNT = 50;

    /** The output for the record at {@code index}, with the two states as that record read them. */
    record Result(
            long index,
            String version,
            String tally,
            @Nullable Long lastIndex) {}

    @Test
    void refusesAnIncompatibleJarAndKeepsFileOutputExactThroughUpgradeAndRestore() throws IOException {
        String original = buildVersion("original", "long count", "count", "last-index");
        String retyped = buildVersion("retyped", "String count", "\"\"", "last-index");
        String extended = buildVersion("extended", "String label, long count", "\"new\", count", "newest-index");
        // The upgrade runs in another working directory than the start, which the relative path must survive.
        startCluster("tally", original, "output");
        waitForEachKey();

        int attempt = getStatus().attempt();
        List<LocalNode> nodes = cluster.readManifest().nodes();
        runCommand("cluster upgrade", "--class-path", retyped)
                .requireFailure("state='tally'", "operator='counter'", "field='count'");
        waitForEachKey();
        assertThat(getStatus().attempt()).isEqualTo(attempt);
        assertThat(cluster.readManifest().findLiveNodes()).isEqualTo(nodes);

        runCommand("cluster upgrade", "--class-path", extended)
                .requireFailure("counter/last-index", "--confirm-removal");
        runCommand("cluster upgrade", "--class-path", extended, "--confirm-removal", "counter/last-index")
                .requireSuccess();
        waitForEachKey();
        assertThat(runCommand("state get", "counter", 0).parseJson().path("entries"))
                .extracting(entry -> entry.path("state").asText() + " is_removed="
                        + entry.path("is_removed").asBoolean())
                .containsExactlyInAnyOrder(
                        "tally is_removed=false", "newest-index is_removed=false", "last-index is_removed=true");

        Path savepoint = directory.resolveSibling("savepoint");
        runCommand("savepoint create", "--stop", savepoint).requireSuccess();
        runInStartDirectory("savepoint restore", "--replace", savepoint).requireSuccess();
        waitForEachKey();
        runCommand("cluster stop").requireSuccess();

        List<Result> results = readResults(directory.resolveSibling("output"));
        long upgradeIndex = results.stream()
                .filter(result -> result.version().equals("original"))
                .count();
        assertThat(upgradeIndex).isBetween((long) KEY_COUNT, results.size() - 2L * KEY_COUNT);
        assertThat(results)
                .containsExactlyElementsOf(LongStream.range(0, results.size())
                        .mapToObj(index -> createExpectedResult(index, upgradeIndex))
                        .toList());
    }

    @Test
    void recoversFromSignalDuringUpgradeAndFromRestartDuringExport() throws Exception {
        startCluster(Long.MAX_VALUE);
        LocalNode worker = cluster.readManifest().findNode("worker-0");
        Process upgrade =
                Keylane.prepareCommand("cluster", "upgrade", "--dir", directory).start();
        Keylane.waitUntil(
                "the previous worker has exited", () -> !worker.toProcess().isAlive());
        upgrade.toHandle().destroy();
        assertThat(upgrade.waitFor()).as("exit code after SIGTERM").isEqualTo(143);
        assertAllNodesRun();

        cluster.killCluster();
        Process export = Keylane.prepareCommand("state", "export", "--dir", directory)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        Keylane.waitUntil(
                "the export has started nodes",
                () -> !cluster.readManifest().findLiveNodes().isEmpty());
        cluster.readManifest().nodes().forEach(node -> cluster.startNode(node.name()));
        assertThat(export.waitFor()).isZero();
        assertAllNodesRun();
    }

    @Test
    void runsEachJobWithOnlyItsOwnVersionAndArguments() throws IOException {
        String first = buildVersion("first", "long count", "count", "last-index");
        String second = buildVersion("second", "long count", "count", "last-index");
        String third = buildVersion("third", "long count", "count", "last-index");
        Path euOutput = directory.resolveSibling("eu-output");
        startCluster("tally", first, "output");
        List<Object> addition = List.of("--job", "tally", "--name", "eu", "--workers", 1);
        runCommand("cluster add-job", addition, "--class-path", second, "--", euOutput, "previous-argument")
                .requireSuccess();
        runCommand("cluster upgrade", "--job", "tally", "--class-path", third).requireSuccess();
        List<?> secondJob = List.of("--config", directory.resolve("config/worker-1.properties"));
        Keylane.runCommand("savepoint", "schedule", secondJob, "--keep", 1, directory.resolveSibling("series"))
                .requireSuccess();
        assertThat(cluster.createClient("eu").listSavepoints("eu")).hasSize(1);

        cluster.killNode("worker-1");
        runCommand("cluster add-job", addition, "--", euOutput).requireSuccess();
        assertThat(cluster.loadConfiguration(cluster.findWorker("eu")).get(WorkerConfiguration.JOB_ARGUMENTS))
                .containsExactly(euOutput.toString());

        Files.move(directory.resolveSibling("first.jar"), directory.resolveSibling("second.jar"), REPLACE_EXISTING);
        runCommand("cluster add-node", "--job", "eu", "worker").requireFailure("The job's code");
        runCommand("cluster stop").requireSuccess();
        assertThat(readResults(euOutput)).extracting(Result::version).containsOnly("second");
    }

    @Test
    void keepsNewVersionIfWorkerDiesAfterItsFirstCheckpoint() throws Exception {
        startCluster("tally", buildVersion("original", "long count", "count", "last-index"), "output");
        runCommand("cluster add-node", "worker").requireSuccess();
        String renamed = buildVersion("renamed", "long count", "count", "newest-index");
        long previousPid = cluster.readManifest().findNode("worker-1").pid();
        var upgrade = CompletableFuture.supplyAsync(() ->
                runCommand("cluster upgrade", "--class-path", renamed, "--confirm-removal", "counter/last-index"));
        Keylane.waitUntil(
                "worker-1 has a new process",
                () -> cluster.readManifest().findNode("worker-1").pid() != previousPid);
        int attempt = getStatus().attempt();
        long pid = cluster.readManifest().findNode("worker-1").pid();
        assertThat(new ProcessBuilder("sh", "-c", "kill -STOP " + pid).start().waitFor())
                .isZero();
        Keylane.waitUntil("the new version runs", () -> {
            StatusResponse status = getStatus();
            return status.attempt() > attempt && status.jobState() == JobState.RUNNING;
        });
        cluster.killNode("worker-1");
        upgrade.join().requireFailure("worker-1 exited");
        waitForEachKey();
    }

    @Test
    void refusesRestoreOfFieldsThatRunningWorkersWouldDiscard() throws IOException {
        String original = buildVersion("original", "long count", "count", "last-index");
        String extended = buildVersion("extended", "String label, long count", "\"new\", count", "last-index");
        Path savepoint = directory.resolveSibling("savepoint");
        startCluster("tally", extended, "output");
        runCommand("savepoint create", savepoint).requireSuccess();
        runCommand("cluster upgrade", "--class-path", original).requireSuccess();

        runInStartDirectory("savepoint restore", "--replace", "--repeat-output", "--class-path", extended, savepoint)
                .requireFailure("state='tally'", "Upgrade the job first");
    }

    private void assertAllNodesRun() {
        assertThat(cluster.readManifest().findLiveNodes())
                .isEqualTo(cluster.readManifest().nodes());
        Keylane.waitUntil("the job runs", () -> getStatus().jobState() == JobState.RUNNING);
    }

    /** A key's first record after the upgrade reads the added field as null, and finds the added state empty. */
    private static Result createExpectedResult(long index, long upgradeIndex) {
        long count = index / KEY_COUNT;
        long previousIndex = index - KEY_COUNT;
        if (previousIndex < 0) {
            return new Result(index, "original", "null", null);
        } else if (index < upgradeIndex) {
            return new Result(index, "original", "Tally[count=%d]".formatted(count), previousIndex);
        } else if (previousIndex < upgradeIndex) {
            return new Result(index, "extended", "Tally[label=null, count=%d]".formatted(count), null);
        }
        return new Result(index, "extended", "Tally[label=new, count=%d]".formatted(count), previousIndex);
    }

    /** Compiles the job's template into a jar, and returns the class path that runs it. */
    private String buildVersion(String version, String fields, String values, String secondState) throws IOException {
        Path classes = directory.resolveSibling(version);
        Path services = Files.createDirectories(classes.resolve("META-INF/services"));
        Files.writeString(services.resolve("io.keylane.api.Job"), "io.keylane.endtoend.TallyJob");
        Path source = Files.writeString(
                directory.resolveSibling("TallyJob.java"),
                Files.readString(getTestClasses().resolve("upgrade/TallyJob.java.template"))
                        .replace("${VERSION}", version)
                        .replace("${FIELDS}", fields)
                        .replace("${VALUES}", values)
                        .replace("${SECOND_STATE}", secondState));
        String jar = classes + ".jar";
        runTool("javac", "-proc:none", "-d", classes.toString(), source.toString());
        runTool("jar", "--create", "--file", jar, "-C", classes.toString(), ".");
        return jar + File.pathSeparator + getTestClasses();
    }

    private static void runTool(String name, String... arguments) {
        assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
                .as("exit code of %s", name)
                .isZero();
    }

    /** Waits until further checkpoints cover at least three more records of each key. */
    private void waitForEachKey() {
        long expectedOffset = getCommittedOffset() + 20 * 3 * KEY_COUNT;
        Keylane.waitUntil("input is committed", () -> getCommittedOffset() >= expectedOffset);
    }

    private long getCommittedOffset() {
        var checkpoint = getStatus().lastCheckpoint();
        return checkpoint == null ? 0 : checkpoint.sourceOffsets().get(0).offset();
    }

    private StatusResponse getStatus() {
        return cluster.createClient(null).getStatus();
    }

    private static List<Result> readResults(Path outputDirectory) throws IOException {
        JsonFormat<Result> format = JsonFormat.forClass(Result.class);
        List<Result> results = new ArrayList<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(outputDirectory, "*.jsonl")) {
            for (Path file : files) {
                Files.readAllLines(file).forEach(line -> results.add(format.fromJson(line)));
            }
        }
        results.sort(Comparator.comparingLong(Result::index));
        return results;
    }
}
