package io.keylane.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keylane.admin.ClusterClient;
import io.keylane.admin.ClusterUnavailableException;
import io.keylane.coordinator.monitoring.DashboardAssets;
import io.keylane.node.StartupException;
import io.keylane.node.admin.AdminResponse;
import io.keylane.node.admin.AdminServer;
import io.keylane.node.security.ClusterAuthority;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "dashboard",
        description =
                "Serves the leading coordinator's dashboard on a loopback port, through changes of leader and without a"
                        + " client certificate in the browser.")
public final class DashboardCommand implements Callable<Integer> {
    @Mixin
    ClusterTarget target;

    @Mixin
    PortOption portOption;

    @Option(names = "--show-keys", description = "Shows hot and slow keys unmasked.")
    boolean showsKeys;

    @Override
    public Integer call() {
        int port = portOption.getPort();
        ClusterClient client = target.createClient().withRetryTimeout(Duration.ofSeconds(2));
        // The cluster's monitor token must not give access to keys, so this server has a token of its own.
        String token = ClusterAuthority.generateSecret().strip();
        CompletableFuture<Throwable> failure = new CompletableFuture<>();
        try (var server = new AdminServer(port, token, failure::complete)) {
            DashboardAssets.addRoutes(
                    "The whole link that keylane dashboard printed",
                    (path, handler) -> server.addRoute("GET", path, handler));
            server.addRoute("GET", DashboardAssets.DATA_PATH, query -> fetchData(client, query));
            server.markStarted();
            String query = target.jobName == null ? "" : "?job=" + URLEncoder.encode(target.jobName, UTF_8);
            System.out.printf(
                    "http://127.0.0.1:%d%s%s#token=%s%n", server.getPort(), DashboardAssets.PAGE_PATH, query, token);
            throw new IllegalStateException("The dashboard server has failed", failure.join());
        }
    }

    private AdminResponse fetchData(ClusterClient client, Map<String, String> query) {
        try {
            return new AdminResponse(
                    200,
                    "application/json",
                    client.forwardRequest(
                            showsKeys ? DashboardAssets.UNMASKED_DATA_PATH : DashboardAssets.DATA_PATH, query));
        } catch (ClusterUnavailableException | StartupException exception) {
            throw new IllegalStateException(exception.getMessage(), exception);
        }
    }
}
