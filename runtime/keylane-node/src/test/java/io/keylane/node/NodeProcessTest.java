package io.keylane.node;

import static io.keylane.node.Await.takeNext;
import static io.keylane.node.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.node.admin.AdminClient;
import io.keylane.node.admin.AdminException;
import io.keylane.node.admin.AdminServer;
import io.keylane.node.admin.AdminTarget;
import io.keylane.node.config.Configuration;
import io.keylane.node.config.ConfigurationFile;
import io.keylane.node.security.CertificateScope;
import io.keylane.node.security.ClusterAuthority;
import io.keylane.node.security.ClusterCredentials;
import io.keylane.node.security.ConnectionLimiter;
import io.keylane.node.security.UntrustedClients;
import io.keylane.node.transport.NetworkFaults;
import io.keylane.protocol.message.RaftMessage;
import io.keylane.protocol.message.Role;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class NodeProcessTest {
    @TempDir
    Path directory;

    private final List<Throwable> failures = new CopyOnWriteArrayList<>();
    private Path securityDirectory;

    @BeforeEach
    void createClusters() {
        securityDirectory = directory.resolve("security");
        ClusterAuthority.createCluster(securityDirectory);
        ClusterAuthority.createCluster(directory.resolve("foreign"));
    }

    @AfterEach
    void checkFailures() {
        assertThat(failures).isEmpty();
    }

    private List<String> createOverrides(String... overrides) {
        List<String> all = new ArrayList<>(List.of(
                "node.name=echo-0",
                "node.port=0",
                "node.admin-port=0",
                "node.data-directory=" + directory.resolve("data"),
                "cluster.coordinators=echo-0@127.0.0.1:1",
                "cluster.security-directory=" + securityDirectory));
        all.addAll(List.of(overrides));
        return all;
    }

    private NodeProcess startNode(String... overrides) {
        Configuration configuration = ConfigurationFile.fromOverrides(createOverrides(overrides), List.of());
        return NodeProcess.startEmbedded(new EchoRole(), configuration, failures::add);
    }

    private static AdminTarget getTarget(int port) {
        return new AdminTarget("echo", "echo-0", new InetSocketAddress(NetUtil.LOCALHOST4, port));
    }

    @ParameterizedTest(name = "tls={0}")
    @ValueSource(booleans = {false, true})
    void servesAdminRequestsAndTools(boolean isTlsEnabled) throws Exception {
        try (NodeProcess node = startNode("cluster.tls=" + isTlsEnabled);
                ClientEnvironment tool = ClientEnvironment.open(securityDirectory, isTlsEnabled, failures::add)) {
            AdminClient client = AdminClient.create(securityDirectory, isTlsEnabled);
            AdminTarget address = getTarget(node.getAdminPort());
            assertThat(client.isHealthy(address)).isTrue();
            Map<String, String> parameters = Map.of("text", "a&b=c; ü+\r\n");
            assertThat(client.getJson(address, "/echo", parameters, EchoRole.Echo.class))
                    .isEqualTo(new EchoRole.Echo(parameters.get("text"), false));
            assertThat(client.sendRequest("GET", address, "/echo", Map.of()))
                    .contains("\"input_text\"", "\"is_empty\":true");
            assertThat(client.sendRequest("GET", address, "/metrics", Map.of()))
                    .contains(
                            "process_cpu_time",
                            "jvm_memory_used_bytes",
                            "jvm_gc_collections_total",
                            "keylane_transport_sent");
            assertError(client, address, "/unavailable", 503, "Not the \"leader\"");
            assertError(client, address, "/echo", 404, "no route POST /echo");
            assertError(client, address, "/faults/network", 400, "cluster.fault-injection=true");

            BlockingQueue<String> senders = new LinkedBlockingQueue<>();
            tool.getTransport().setHandler((senderName, message) -> senders.add(senderName));
            tool.getTransport().registerEndpoint(node.getEnvironment().getEndpoint());
            tool.getTransport().sendMessage("echo-0", new RaftMessage(0, 0, new byte[0]));
            assertThat(takeNext(senders)).isEqualTo("echo-0");
        }
    }

    private static void assertError(AdminClient client, AdminTarget address, String path, int status, String message) {
        assertThatThrownBy(() -> client.sendRequest("POST", address, path, Map.of()))
                .hasMessageContaining(message)
                .isInstanceOfSatisfying(AdminException.class, error -> assertThat(error.getStatusCode())
                        .isEqualTo(status));
    }

    private static int getStatusCode(NodeProcess node, String path, String token, SSLSocketFactory factory)
            throws IOException {
        URL url = new URL(factory == null ? "http" : "https", "127.0.0.1", node.getAdminPort(), path);
        HttpURLConnection connection = (HttpURLConnection) url.openConnection(Proxy.NO_PROXY);
        if (factory != null) {
            ((HttpsURLConnection) connection).setSSLSocketFactory(factory);
        }
        if (token != null) {
            connection.setRequestProperty("Authorization", "Bearer " + token);
        }
        return connection.getResponseCode();
    }

    @Test
    void requiresTokenOnLoopback() throws Exception {
        try (NodeProcess node = startNode("cluster.fault-injection=true")) {
            for (String path : List.of("/health", "/metrics", "/missing")) {
                assertThat(getStatusCode(node, path, null, null)).isEqualTo(401);
            }
            ClusterCredentials credentials = ClusterCredentials.load(securityDirectory);
            assertThat(getStatusCode(node, "/metrics", credentials.getMonitorToken(), null))
                    .isEqualTo(401);
            SSLSocketFactory scraper = UntrustedClients.createSocketFactory(securityDirectory, null);
            assertThat(getStatusCode(node, "/metrics", credentials.getMonitorToken(), scraper))
                    .isEqualTo(200);
            assertThat(getStatusCode(node, "/missing", credentials.getMonitorToken(), scraper))
                    .isEqualTo(401);
            assertThat(getStatusCode(
                            node, "/metrics", credentials.listAdminKeys().get(0), scraper))
                    .isEqualTo(401);
            AdminTarget address = getTarget(node.getAdminPort());
            assertError(
                    AdminClient.create(directory.resolve("foreign"), false), address, "/faults/network", 401, "token");
            assertThat(AdminClient.create(securityDirectory, false)
                            .postJson(address, "/faults/network", Map.of("drop-to", "a,b"), NetworkFaults.class))
                    .isEqualTo(new NetworkFaults(Set.of("a", "b"), Set.of()));
        }
    }

    @Test
    void requiresCertificateAndTokenWithTls() throws Exception {
        ClusterCredentials credentials = ClusterCredentials.load(securityDirectory);
        String token = credentials.listAdminKeys().get(0);
        try (NodeProcess node = startNode("cluster.tls=true")) {
            SSLSocketFactory member = credentials.loadTlsContexts().createSocketFactory();
            assertThat(getStatusCode(node, "/health", token, member)).isEqualTo(200);
            assertThat(getStatusCode(node, "/health", null, member)).isEqualTo(401);
            for (SSLSocketFactory outsider : Arrays.asList(
                    null,
                    UntrustedClients.createSocketFactory(securityDirectory, null),
                    UntrustedClients.createSocketFactory(securityDirectory, directory.resolve("foreign")))) {
                assertThatThrownBy(() -> getStatusCode(node, "/health", token, outsider))
                        .isInstanceOf(IOException.class);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"READER, 403, 403", "WORKER, 200, 403", "ADMIN, 200, 200"})
    void permitsAdminRoutesByRoleOfCertificate(Role role, int metricsStatusCode, int otherStatusCode) throws Exception {
        ClusterCredentials client = issueCredentials("client", role);
        String derivedKey =
                issueCredentials("node", Role.STORAGE).listAdminKeys().get(0);
        try (NodeProcess node =
                startNode("cluster.tls=true", "cluster.security-directory=" + directory.resolve("node"))) {
            SSLSocketFactory factory = client.loadTlsContexts().createSocketFactory();

            assertThat(getStatusCode(node, "/metrics", client.getMonitorToken(), factory))
                    .isEqualTo(metricsStatusCode);
            assertThat(getStatusCode(node, "/echo?text=a", derivedKey, factory)).isEqualTo(otherStatusCode);
        }
    }

    private ClusterCredentials issueCredentials(String name, Role role) {
        ClusterAuthority.issueCredentials(
                securityDirectory,
                directory.resolve(name),
                name,
                List.of(),
                new CertificateScope(Set.of(role), List.of()));
        return ClusterCredentials.load(directory.resolve(name));
    }

    /** The bytes of the last case exceed their limit before the connections do. */
    @ParameterizedTest
    @CsvSource({"false, 0", "true, 0", "true, 60000"})
    void closesOldestUnauthenticatedConnection(boolean isAdminPort, int bodyBytes) throws Exception {
        List<Socket> sockets = new ArrayList<>();
        try (NodeProcess node = startNode()) {
            int port = isAdminPort
                    ? node.getAdminPort()
                    : node.getEnvironment().getEndpoint().port();
            int limit = bodyBytes == 0
                    ? ConnectionLimiter.MAX_NODE_HANDSHAKE_COUNT
                    : ConnectionLimiter.MAX_UNAUTHENTICATED_BYTES / bodyBytes;
            while (sockets.size() <= limit + 8) {
                Socket socket = new Socket(NetUtil.LOCALHOST4, port);
                sockets.add(socket);
                if (bodyBytes > 0) {
                    socket.getOutputStream()
                            .write(("POST /echo HTTP/1.1\r\nContent-Length: 65000\r\n\r\n" + "a".repeat(bodyBytes))
                                    .getBytes(StandardCharsets.UTF_8));
                }
            }

            assertThat(AdminClient.create(securityDirectory, false).isHealthy(getTarget(node.getAdminPort())))
                    .isTrue();
            assertThat(sockets.stream().limit(8)).anyMatch(NodeProcessTest::isClosedBeforeHandshakeTimeout);
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    private static boolean isClosedBeforeHandshakeTimeout(Socket socket) {
        try {
            socket.setSoTimeout(400);
            socket.getInputStream().readAllBytes();
            return true;
        } catch (IOException exception) {
            return !(exception instanceof SocketTimeoutException);
        }
    }

    @Test
    void letsScraperAuthenticateNodeThatRequiresNoTls() throws Exception {
        ClusterCredentials credentials = ClusterCredentials.load(securityDirectory);
        try (NodeProcess node = startNode()) {
            assertThat(getStatusCode(
                            node,
                            "/metrics",
                            credentials.getMonitorToken(),
                            credentials.loadTlsContexts().createSocketFactory()))
                    .isEqualTo(200);
        }
    }

    @Test
    void runsWithoutAdminTokenAndGainsNoAccessToNodesWithIt() throws Exception {
        Path memberDirectory = directory.resolve("member");
        ClusterAuthority.issueCredentials(
                securityDirectory,
                memberDirectory,
                "member",
                List.of(),
                new CertificateScope(Set.of(Role.WORKER), List.of()));
        try (NodeProcess node = startNode("cluster.security-directory=" + memberDirectory)) {
            assertThat(AdminClient.create(securityDirectory, false).isHealthy(getTarget(node.getAdminPort())))
                    .isTrue();
        }
        ClusterCredentials member = ClusterCredentials.load(memberDirectory);
        try (NodeProcess node = startNode("cluster.tls=true")) {
            assertThat(getStatusCode(
                            node,
                            "/echo",
                            member.listAdminKeys().get(0),
                            member.loadTlsContexts().createSocketFactory()))
                    .isEqualTo(401);
        }
        assertThatThrownBy(() -> AdminClient.create(memberDirectory, false))
                .hasMessageContaining("admin.token does not exist");
    }

    @ParameterizedTest(name = "{0}/{1} as {2}/{3}, tls={4}")
    @CsvSource({
        "storage, storage-3, storage, storage-0, false, is storage/storage-3",
        "storage, storage-3, worker, storage-3, true, is storage/storage-3",
        "storage, storage-3, coordinator, coordinator-0, false, did not prove",
        "coordinator, coordinator-0, coordinator, coordinator-0, false, did not prove",
        "storage, storage-0, storage, storage-0, true, issued only for the nodes"
    })
    void acceptsAnswerOnlyFromAddressedNode(
            String role, String name, String expectedRole, String expectedName, boolean isTlsEnabled, String message) {
        Path memberDirectory = directory.resolve("member");
        var scope = new CertificateScope(Set.of(Role.STORAGE), List.of("storage-3"));
        ClusterAuthority.issueCredentials(securityDirectory, memberDirectory, "member", List.of(), scope);
        ClusterCredentials member = ClusterCredentials.load(memberDirectory);
        var node = new AdminTarget(role, name, getTarget(0).address());
        try (var server =
                new AdminServer(node, member, isTlsEnabled ? member.loadTlsContexts() : null, failures::add)) {
            server.markStarted();
            var target = new AdminTarget(
                    expectedRole, expectedName, getTarget(server.getPort()).address());
            assertError(AdminClient.create(securityDirectory, isTlsEnabled), target, "/ready", 401, message);
        }
    }

    @Test
    void observesNodeByAddressOnlyIfItProvesItsRole() throws IOException {
        Path memberDirectory = directory.resolve("member");
        ClusterAuthority.issueCredentials(
                securityDirectory,
                memberDirectory,
                "member",
                List.of(),
                new CertificateScope(Set.of(Role.STORAGE), List.of()));
        ClusterCredentials member = ClusterCredentials.load(memberDirectory);
        AdminClient client = AdminClient.create(securityDirectory, false);
        InetSocketAddress anyPort = getTarget(0).address();
        try (var storage = new AdminServer(new AdminTarget("storage", "a", anyPort), member, null, failures::add);
                var claimant =
                        new AdminServer(new AdminTarget("coordinator", "b", anyPort), member, null, failures::add)) {
            storage.markStarted();
            claimant.markStarted();

            assertThat(client.sendRequest("GET", getTarget(storage.getPort()).address(), "/health", Map.of()))
                    .contains("OK");
            assertThatThrownBy(() -> client.sendRequest(
                            "GET", getTarget(claimant.getPort()).address(), "/health", Map.of()))
                    .hasMessageContaining("did not prove");
        }
    }

    @Test
    void refusesReadableKeyWithoutTls() throws IOException {
        Files.setPosixFilePermissions(
                securityDirectory.resolve("node.key"), PosixFilePermissions.fromString("rw-r--r--"));
        assertThatThrownBy(() -> startNode().close()).hasMessageContaining("node.key is readable by all users");
    }

    @Test
    void answersUnavailableUntilStarted() {
        ClusterCredentials credentials = ClusterCredentials.load(securityDirectory);
        try (AdminServer server = new AdminServer(getTarget(0), credentials, null, failures::add)) {
            AdminClient client = AdminClient.create(securityDirectory, false);
            assertThat(client.isHealthy(getTarget(server.getPort()))).isFalse();
            server.markStarted();
            assertThat(client.isHealthy(getTarget(server.getPort()))).isTrue();
        }
    }

    @Test
    void refusesLockedForeignOrCorruptDataDirectory() throws IOException {
        try (NodeProcess node = startNode()) {
            assertStartupError("Data directory " + node.getDataDirectory() + " is in use");
        }
        assertStartupError("node-name=echo-0, expected other", "node.name=other");
        assertStartupError("cluster-id=", "cluster.security-directory=" + directory.resolve("foreign"));
        startNode().close();
    }

    @Test
    void startsEmptyAndKeepsOldContentOnlyWhenBothIdentityCopiesAreCorrupt() throws IOException {
        startNode().close();
        Path dataFile = Files.writeString(directory.resolve("data/log"), "old");
        for (String name : DataDirectory.IDENTITY_COPIES) {
            corruptIdentity(name);
            startNode().close();
            assertThat(dataFile).exists();
        }
        for (String name : DataDirectory.IDENTITY_COPIES) {
            corruptIdentity(name);
        }
        startNode().close();

        assertThat(dataFile).doesNotExist();
        assertThat(directory.resolve("data")).isDirectoryRecursivelyContaining("glob:**/corrupt-*/log");
        assertStartupError("node-name=echo-0, expected other", "node.name=other");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void raisesFormatVersionOfDirectoryOfEarlierRelease(int version) throws IOException {
        startNode().close();
        Path dataFile = Files.writeString(directory.resolve("data/log"), "entries");
        for (String name : DataDirectory.IDENTITY_COPIES) {
            Path file = directory.resolve("data").resolve(name);
            String body = Files.readString(file)
                    .replaceAll("version=\\d+", "version=" + version)
                    .replaceAll("crc32c=.*\n", "");
            Files.writeString(file, DataDirectory.appendChecksum(body));
        }

        for (int startCount = 0; startCount < 2; startCount++) {
            try (NodeProcess node = startNode()) {
                assertThat(node.isDataFromEarlierRelease()).isEqualTo(version == 1);
            }
            corruptIdentity(DataDirectory.IDENTITY_FILE);
        }
        startNode().close();

        assertThat(dataFile).exists();
        for (String name : DataDirectory.IDENTITY_COPIES) {
            assertThat(directory.resolve("data").resolve(name))
                    .content()
                    .contains("format-version=4\n")
                    .matches(text -> text.contains("first-format-version=1\n") == (version == 1));
        }
    }

    @Test
    void refusesToStartWithCorruptIdentityAndNoSpaceForOldContent() throws IOException {
        startNode().close();
        Path dataFile = directory.resolve("data/log");
        try (var sparseFile = new RandomAccessFile(dataFile.toFile(), "rw")) {
            sparseFile.setLength(directory.toFile().getUsableSpace() / 2);
        }
        for (String name : DataDirectory.IDENTITY_COPIES) {
            corruptIdentity(name);
        }

        assertStartupError("no space to keep its content");
        assertThat(dataFile).exists();
    }

    @ParameterizedTest
    @ValueSource(strings = {"node.port", "node.admin-port"})
    void namesBusyPort(String settingName) throws IOException {
        try (ServerSocket listener = new ServerSocket(0, 1, NetUtil.LOCALHOST4)) {
            String override = settingName + "=" + listener.getLocalPort();
            assertStartupError("Cannot listen on 127.0.0.1 with " + override, override);
        }
        startNode().close();
    }

    private void corruptIdentity(String name) throws IOException {
        Path file = directory.resolve("data").resolve(name);
        Files.writeString(file, Files.readString(file).replace("echo-0", "echo-1"));
    }

    private void assertStartupError(String expectedMessage, String... overrides) {
        assertThatThrownBy(() -> startNode(overrides))
                .isInstanceOf(StartupException.class)
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource({"sigterm, 143, Stopped", "main, 1, OutOfMemoryError: injected", "task, 1, OutOfMemoryError: injected"})
    void closesRoleOnSigtermAndHaltsOnError(String cause, int exitCode, String expectedOutput) throws Exception {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                EchoRole.class.getName()));
        command.addAll(createOverrides());
        Process process = new ProcessBuilder(command).start();
        try {
            Matcher portMatcher = Pattern.compile(".*admin port (\\d+)").matcher("");
            String line;
            do {
                line = process.errorReader(StandardCharsets.UTF_8).readLine();
            } while (!portMatcher.reset(line).matches());
            AdminTarget address = getTarget(Integer.parseInt(portMatcher.group(1)));
            AdminClient client = AdminClient.create(securityDirectory, false);
            waitUntil(() -> client.isHealthy(address));
            if (cause.equals("sigterm")) {
                process.toHandle().destroy();
            } else {
                try {
                    client.sendRequest("POST", address, "/fail", Map.of(cause, ""));
                } catch (IOException exception) {
                    // The process may halt before it responds.
                    assertThat(exception).isNotInstanceOf(AdminException.class);
                }
            }
            assertThat(process.errorReader(StandardCharsets.UTF_8).lines())
                    .anyMatch(output -> output.contains(expectedOutput));
            assertThat(process.waitFor()).isEqualTo(exitCode);
            assertThat(Files.exists(directory.resolve("data/closed"))).isEqualTo(cause.equals("sigterm"));
        } finally {
            process.destroyForcibly();
        }
    }
}
