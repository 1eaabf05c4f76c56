package io.keylane.endtoend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.keylane.admin.Polling;
import io.keylane.coordinator.monitoring.DashboardAssets;
import io.keylane.gatewayclient.GatewayClient;
import io.keylane.launcher.local.LocalNode;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.WindowType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogType;

/** Watches a running cluster as an operator does: in Chromium, and through its metrics and probes. */
class MonitoringIT extends AccountClusterFixture {
    private static final File BROWSER = new File("/usr/bin/chromium");
    private static final File DRIVER = new File("/usr/bin/chromedriver");
    private static final Pattern METRIC_NAME = Pattern.compile("keylane_[a-z_]+");

    private static final String LIST_BROKEN_WORDS = """
            return [...document.querySelectorAll("th, td:not(:has(*)), .sentence span")].filter((element) => {
              const range = document.createRange();
              range.selectNodeContents(element);
              return range.getClientRects().length > 1;
            }).map((element) => element.textContent);
            """;

    private static final String COMPUTE_INCIDENT_OVERFLOW = """
            const card = document.getElementById("incidents").parentElement;
            return card.scrollWidth - card.clientWidth;
            """;

    private HttpClient httpClient;

    @Test
    void showsJobInBrowserAndInDocumentedMetrics() throws Exception {
        startCluster(Long.MAX_VALUE);
        String token =
                Files.readString(directory.resolve("security/monitor.token")).strip();
        httpClient = GatewayClient.createHttpsClient(directory.resolve("security/ca.crt"));
        checkEndpoints(token);

        assumeTrue(
                System.getenv("KEYLANE_REQUIRE_TOOLS") != null || DRIVER.exists(), "chromium-driver is not installed");
        ChromeDriver browser = new ChromeDriver(
                new ChromeDriverService.Builder().usingDriverExecutable(DRIVER).build(),
                new ChromeOptions()
                        .setBinary(BROWSER)
                        .addArguments(
                                "--headless",
                                "--ignore-certificate-errors",
                                "--no-sandbox",
                                "--disable-dev-shm-usage",
                                "--disable-background-networking"));
        try {
            checkCoordinatorPage(browser, token);
            checkCommandPage(browser);
        } finally {
            browser.quit();
        }
    }

    private void checkEndpoints(String token) throws IOException {
        Set<String> exposedNames = new TreeSet<>();
        Keylane.waitUntil(
                "the leader has job metrics",
                () -> sendRequest(findLeader(), "/metrics", token).body().contains("keylane_job_state{"));
        for (LocalNode node : cluster.readManifest().nodes()) {
            Keylane.waitUntil(
                    node.name() + " is ready",
                    () -> sendRequest(node, "/ready", token).statusCode() == 200);
            assertThat(sendRequest(node, "/health", token).statusCode()).isEqualTo(200);
            assertThat(sendRequest(node, "/ready", "wrong").statusCode()).isEqualTo(401);
            sendRequest(node, "/metrics", token)
                    .body()
                    .lines()
                    .filter(line -> line.startsWith("keylane_"))
                    .forEach(line -> exposedNames.add(removeSummarySuffix(line.split("[{ ]", 2)[0])));
        }
        LocalNode worker = cluster.readManifest().nodes().stream()
                .filter(node -> node.name().startsWith("worker"))
                .findFirst()
                .orElseThrow();
        Keylane.waitUntil(
                "the worker has traced an epoch",
                () -> sendRequest(worker, "/epochs", token).body().lines().count() > 1);
        assertThat(sendRequest(worker, "/epochs?after=x", token).statusCode()).isEqualTo(400);
        assertThat(sendRequest(worker, "/metrics", token).body())
                .contains("keylane_transport_submitted_messages_total{kind=\"ReadRequest\"}");
        assertThat(sendRequest(findLeader(), DashboardAssets.UNMASKED_DATA_PATH, token)
                        .statusCode())
                .isEqualTo(401);

        Set<String> documentedNames = findMetricNames(Files.readString(Path.of("../../docs/reference/metrics.md"))
                .lines()
                .filter(line -> line.startsWith("| `") && !line.startsWith("| `keylane_gateway_"))
                .map(line -> line.split("\\|", 3)[1])
                .collect(Collectors.joining()));
        assertThat(documentedNames).as("docs/reference/metrics.md").containsExactlyInAnyOrderElementsOf(exposedNames);
        assertThat(findMetricNames(Files.readString(Path.of("../../monitoring/alerts.yml"))))
                .as("metrics of alerts")
                .isSubsetOf(exposedNames);
    }

    private void checkCoordinatorPage(ChromeDriver browser, String token) {
        browser.get(createUri(findLeader(), DashboardAssets.PAGE_PATH).toString());
        waitForText(browser, "diagnosis", "token is missing or wrong");
        assertThat(browser.getPageSource()).doesNotContain("accounts");
        browser.findElement(By.id("token")).sendKeys(token + "\n");

        waitForText(browser, "keys", "****</b>");
        waitForText(browser, "graph", "keyed " + AccountJob.OPERATOR);
        waitForText(browser, "replicas", "storage-2");
        waitForText(browser, "checkpoints", "completed");
        waitForText(browser, "latencies", "worker-0");
        assertThat(runCommand("status").output()).contains("Slowest worker", "until an epoch closes");
        waitForText(browser, "jobs", AccountJob.NAME);
        Keylane.waitUntil("throughput is plotted", () -> browser.executeScript(
                        "return document.querySelector('.chart path').getBBox().width > 0")
                .equals(true));
        assertThat(browser.getPageSource()).doesNotContain("4242");
        assertThat(browser.findElements(By.cssSelector("img, b"))).isEmpty();
        assertThat(browser.manage().logs().get(LogType.BROWSER))
                .allMatch(entry -> entry.getMessage().contains("401"));

        cluster.killNode("storage-2");
        waitForText(browser, "replicas", "unreachable");
        waitForText(browser, "incidents", "storage node 'storage-2' is unreachable");
        browser.executeScript("getSelection().selectAllChildren(document.querySelector('#incidents .sentence'))");
        cluster.killNode("storage-1");
        waitForText(browser, "incidents", "storage node 'storage-1' is unreachable");
        waitForText(
                browser, "diagnosis", "Stuck: No checkpoint completes: 16 shards have fewer than 2 available replicas");
        assertThat(runCommand("status").output()).contains(readText(browser, "diagnosis"));
        waitForText(browser, "figures", "Age of the visible output");
        for (int width : new int[] {320, 390, 1280}) {
            browser.executeCdpCommand(
                    "Emulation.setDeviceMetricsOverride",
                    Map.of("width", width, "height", 800, "deviceScaleFactor", 1, "mobile", false));
            assertThat(browser.executeScript(LIST_BROKEN_WORDS))
                    .as("width=%d", width)
                    .isEqualTo(List.of());
            assertThat(browser.executeScript(COMPUTE_INCIDENT_OVERFLOW))
                    .as("overflow of the incidents at width=%d", width)
                    .isEqualTo(0L);
        }
        assertThat(browser.executeScript("return getSelection().toString()"))
                .as("the selection, after refreshes and a further incident")
                .isEqualTo("storage node 'storage-2' is unreachable");

        cluster.killNode("worker-0");
        waitForText(browser, "diagnosis", "Stuck: no worker is available");
        assertThat(readText(browser, "figures")).contains("records/sn/a", "Unread recordsn/a");
        waitForText(browser, "charts", "read n/a");
    }

    private void checkCommandPage(ChromeDriver browser) throws IOException {
        cluster.startNode("storage-1");
        cluster.startNode("worker-0");
        Process command = Keylane.prepareCommand("dashboard", "--dir", directory, "--show-keys")
                .start();
        try {
            browser.get(command.inputReader(UTF_8).readLine());
            waitForText(browser, "keys", AccountJob.HOT_KEY);
            assertThat(browser.getCurrentUrl()).doesNotContain("token");
            assertThat(browser.findElements(By.cssSelector("img, b"))).isEmpty();

            String address = browser.getCurrentUrl();
            browser.executeScript("window.fetch = () => new Promise(() => {})");
            waitForText(browser, "summary", "state unknown");
            assertThat(readText(browser, "diagnosis")).as("dashboard-18").contains("coordinator 'coordinator-");
            // dashboard-20: the relay's root also serves the page.
            browser.switchTo().newWindow(WindowType.TAB).get(address.replace(DashboardAssets.PAGE_PATH, "/"));
            waitForText(browser, "summary", "RUNNING");
            cluster.killNode("coordinator-0");
            cluster.killNode("coordinator-1");
            waitForText(browser, "diagnosis", "'coordinator-1' is unreachable");
            assertThat(readText(browser, "summary"))
                    .doesNotContain("RUNNING")
                    .containsPattern("data below is [0-9.]+ s old");
        } finally {
            command.destroy();
        }
    }

    private static void waitForText(ChromeDriver browser, String id, String expectedText) {
        Polling.waitUntil(Duration.ofMinutes(1), () -> readText(browser, id).contains(expectedText));
        assertThat(readText(browser, id)).contains(expectedText);
    }

    private static String readText(ChromeDriver browser, String id) {
        return browser.findElement(By.id(id)).getDomProperty("textContent");
    }

    private static Set<String> findMetricNames(String text) {
        return METRIC_NAME.matcher(text).results().map(MatchResult::group).collect(Collectors.toSet());
    }

    /** A timer appears as several series. */
    private static String removeSummarySuffix(String name) {
        return name.replaceFirst("_seconds_(count|sum|max|bucket)$", "_seconds");
    }

    private LocalNode findLeader() {
        return cluster.readManifest()
                .findNode(cluster.createClient(null).getStatus().leader());
    }

    private static URI createUri(LocalNode node, String path) {
        return URI.create("https://127.0.0.1:" + node.toAdminAddress().getPort() + path);
    }

    private HttpResponse<String> sendRequest(LocalNode node, String path, String token) {
        HttpRequest request = HttpRequest.newBuilder(createUri(node, path))
                .version(HttpClient.Version.HTTP_1_1)
                .header("Authorization", "Bearer " + token)
                .build();
        return httpClient
                .sendAsync(request, HttpResponse.BodyHandlers.ofString())
                .join();
    }
}
