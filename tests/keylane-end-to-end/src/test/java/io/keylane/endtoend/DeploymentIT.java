package io.keylane.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.keylane.launcher.process.Installation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Follows docs/operations/deployment.md on one machine, with TLS and a job from outside the distribution. */
class DeploymentIT {
    private final List<Process> nodes = new ArrayList<>();
    private final int basePort = Keylane.findFreePorts();
    private final List<String> classPath = List.of("--class-path", System.getProperty("keylane.test-classes"));

    @TempDir
    Path directory;

    @AfterEach
    void killNodes() throws InterruptedException {
        for (Process node : nodes) {
            node.destroyForcibly().waitFor();
        }
    }

    @Test
    void runsOwnJobOnNodesStartedFromOneConfigurationFile() throws IOException {
        Keylane.runCommand("init", "--dir", directory.resolve("authority")).requireSuccess();
        Keylane.runCommand("init", "--dir", directory.resolve("authority")).requireFailure("already exists");
        List<?> issuance = List.of("--dir", directory, "--from", directory.resolve("authority"), "--host", "localhost");
        assertThat(Keylane.runCommand("init", issuance).errors()).contains("Missing", "--role");
        Keylane.runCommand("init", issuance, "--role", "coordinator,storage,worker")
                .requireSuccess();
        Keylane.runCommand(
                        "init",
                        "--dir",
                        directory.resolve("member"),
                        "--from",
                        directory.resolve("authority"),
                        "--host",
                        "localhost",
                        "--role",
                        "storage,worker")
                .requireSuccess();
        assertThat(directory.resolve("member/security/admin.token")).doesNotExist();
        Path file = directory.resolve("keylane.properties");
        Files.writeString(
                file,
                Files.readString(file)
                        .replace(":7000", ":" + basePort)
                        .replace(":7002", ":" + (basePort + 2))
                        .replace(":7004", ":" + (basePort + 4))
                        .replace("#cluster.tls=auto", "cluster.tls=true")
                        .replace("worker.job=fraud", "worker.job=counting"));
        List<?> target = List.of("--config", file);
        Keylane.runCommand("storage", target, "--set", "node.prot=1").requireFailure("node.prot", "node.port");
        Keylane.runCommand(
                        "coordinator",
                        target,
                        "--set",
                        "cluster.security-directory=" + directory.resolve("member/security"))
                .requireFailure("has roles=[storage, worker], expected coordinator");
        for (String role : List.of("coordinator", "storage")) {
            for (int index = 0; index < 3; index++) {
                startNode(role, index, target);
            }
        }
        startNode("worker", 0, List.of("--config", file, classPath.get(0), classPath.get(1)));
        Keylane.waitUntil("the job runs", () -> {
            assertThat(nodes).allMatch(Process::isAlive);
            return Keylane.runCommand("status", target).output().contains("RUNNING");
        });
        Keylane.waitUntil("input is committed", () -> Keylane.getCommittedCount(target) == CountingJob.RECORD_COUNT);

        assertThat(Keylane.runCommand("state", "export", target, classPath).parseJsonLines())
                .hasSize((int) (1 + 2 * CountingJob.KEY_COUNT));
        JsonNode state = Keylane.runCommand("state", "get", target, classPath, "counter", "42")
                .parseJson();
        assertThat(state.path("entries"))
                .map(JsonNode::toString)
                .containsExactlyInAnyOrder(
                        "{\"operator\":\"counter\",\"key\":42,\"timer\":1000000,\"tag\":\"pending\"}",
                        "{\"operator\":\"counter\",\"key\":42,\"state\":\"count\",\"value\":100}");
        Keylane.runCommand("state", "get", target, classPath, "counter", "text").requireFailure("format='long'");
        checkGateway(file);
        checkReadinessProbe();
        decommissionNode(target);
        Keylane.runCommand("cluster", "stop", target).requireSuccess();
        assertThat(Keylane.runCommand("status", target).output()).contains("STOPPED");
    }

    @Test
    void keepsSimulationAndChaosOutOfNodeJars() throws IOException {
        List<String> entryNames = new ArrayList<>();
        try (var jars = Files.newDirectoryStream(
                Installation.getCurrent().homeDirectory().resolve("lib"), "keylane-*.jar")) {
            for (Path jar : jars) {
                try (var file = new ZipFile(jar.toFile())) {
                    file.stream().forEach(entry -> entryNames.add(entry.getName()));
                }
            }
        }
        assertThat(entryNames).isNotEmpty().noneMatch(name -> name.contains("/testing/") || name.contains("/chaos/"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"coordinators", "storage", "workers", "gateways"})
    void restrictsPodsAndProbesTheirReadiness(String name) throws IOException {
        assertThat(readManifest(name))
                .contains(
                        "runAsNonRoot: true", "type: RuntimeDefault", "allowPrivilegeEscalation: false", "drop: [ALL]")
                .containsAnyOf("/etc/keylane/check-ready", "path: /ready");
    }

    private void checkReadinessProbe() throws IOException {
        String script = readManifest("cluster").split("check-ready: \\|", 2)[1];
        for (int index = 0; index < nodes.size(); index++) {
            String security = directory
                    .resolve(index < 3 ? "security" : "member/security")
                    .toString();
            var probe = new ProcessBuilder(
                    "sh", "-c", script, "check-ready", security, Integer.toString(basePort + 2 * index + 1));
            Keylane.waitUntil(
                    "node %d is ready".formatted(index),
                    () -> Keylane.runProcess(probe).output().contains("READY"));
        }
    }

    private static String readManifest(String name) throws IOException {
        return Files.readString(Path.of(System.getProperty("keylane.root"), "deploy/kubernetes", name + ".yaml"));
    }

    private void checkGateway(Path configurationFile) throws IOException {
        Path reader = directory.resolve("reader");
        Keylane.runCommand(
                        "init",
                        "--dir",
                        reader,
                        "--from",
                        directory.resolve("authority"),
                        "--host",
                        "localhost",
                        "--role",
                        "reader")
                .requireSuccess();
        assertThat(reader.resolve("security/admin.token")).doesNotExist();
        Path file = Files.writeString(reader.resolve("keylane.properties"), Files.readString(configurationFile));
        try (var gateway = GatewayProcess.startGateway(reader.resolve("gateway.log"), "--config", file, classPath)) {
            assertThat(gateway.url()).hasScheme("https");
            JsonNode result = Keylane.runProcess(new ProcessBuilder(
                            "curl",
                            "--silent",
                            "--show-error",
                            "--noproxy",
                            "*",
                            "--cacert",
                            reader.resolve("security/ca.crt").toString(),
                            "--header",
                            "Authorization: Bearer "
                                    + Files.readString(gateway.tokenFile()).strip(),
                            "--data",
                            "{\"operator\": \"counter\", \"keys\": [42]}",
                            gateway.url() + "/v1/lookup"))
                    .parseJson()
                    .at("/results/0");
            assertThat(result.path("key") + " " + result.path("values")).isEqualTo("42 {\"count\":100}");
        }
    }

    @Test
    void shipsLibrariesOfKafkaOauthLogin() {
        assertThat(Installation.getCurrent().homeDirectory().resolve("lib"))
                .isDirectoryContaining("glob:**/jose4j-*.jar")
                .isDirectoryContaining("glob:**/jackson-databind-*.jar");
    }

    private void decommissionNode(List<?> target) throws IOException {
        startNode("storage", 3, target);
        Keylane.waitUntil(
                "the node joins",
                () -> Keylane.runCommand("cluster", "show", target).output().contains("storage-3"));
        assertThat(StoredStateIT.findFilesWithText(directory.resolve("storage-0"), "pending"))
                .isNotEmpty();
        Keylane.runCommand("cluster", "decommission", target, "storage-0").requireSuccess();
        assertThat(StoredStateIT.findFilesWithText(directory.resolve("storage-0"), "pending"))
                .isEmpty();
    }

    private void startNode(String role, int index, List<?> options) throws IOException {
        String name = role + "-" + index;
        int port = basePort + 2 * nodes.size();
        nodes.add(Keylane.prepareCommand(
                        role,
                        options,
                        "--set=node.name=" + name,
                        "--set=node.data-directory=" + directory.resolve(name),
                        "--set=node.port=" + port,
                        "--set=cluster.security-directory="
                                + directory.resolve(role.equals("coordinator") ? "security" : "member/security"),
                        "--set=node.admin-port=" + (port + 1),
                        "--jvm-option=-Djava.io.tmpdir=" + directory)
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve(name + ".log").toFile())
                .start());
    }
}
