package io.keylane.endtoend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.gatewayclient.GatewayClient;
import io.keylane.gatewayclient.KeyValues;
import io.keylane.gatewayclient.LookupQuery;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GatewayIT extends AccountClusterFixture {
    private static final int RECORD_COUNT = 1000;
    private static final LookupQuery HOT_QUERY = LookupQuery.forKeys(AccountJob.OPERATOR, List.of(AccountJob.HOT_KEY));

    @Test
    void servesEachKindOfStateThroughRestoreAndWithoutWorkersOrCoordinators() throws Exception {
        startCluster(RECORD_COUNT);
        Keylane.waitUntil(
                "input is committed", () -> Keylane.getCommittedCount(List.of("--dir", directory)) == RECORD_COUNT);
        Path logFile = directory.resolveSibling("gateway.log");
        try (var gateway = GatewayProcess.startGateway(logFile, "--dir", directory)) {
            assertThat(gateway.tokenFile()).isEqualTo(directory.resolve("security/reader.token"));
            GatewayClient client = gateway.createClient();
            KeyValues original = checkValues(client);
            checkListPages(client);
            assertThat(Keylane.runProcess(new ProcessBuilder(
                                    "python3",
                                    "../../examples/lookups/lookup.py",
                                    gateway.url().toString(),
                                    gateway.tokenFile().toString(),
                                    AccountJob.OPERATOR,
                                    AccountJob.HOT_KEY))
                            .parseJson()
                            .path("values")
                            .toString())
                    .isEqualTo(original.values().toString());

            Path savepoint = directory.resolveSibling("savepoint");
            runCommand("savepoint create", "--stop", savepoint).requireSuccess();
            runCommand("savepoint restore", "--replace", savepoint).requireSuccess();
            Keylane.waitUntil("the restored job is served", () -> client.lookUpKeysAsync(HOT_QUERY)
                    .handle((results, failure) ->
                            failure == null && !results.get(0).jobInstanceId().equals(original.jobInstanceId()))
                    .join());
            assertThatThrownBy(() -> client.lookUpKeys(HOT_QUERY.withMinCheckpoint(original)))
                    .hasMessageContaining("409 (job_replaced)");

            for (String name : List.of("worker-0", "coordinator-0", "coordinator-1", "coordinator-2")) {
                cluster.killNode(name);
            }
            checkValues(client);
            cluster.killNode("storage-0");
            checkValues(client);
            cluster.killCluster();
            assertThatThrownBy(() -> client.lookUpKeys(HOT_QUERY))
                    .hasMessageContainingAll("503 (unavailable)", "no replica");
        }
        assertThat(logFile).content().doesNotContain("4111");
    }

    private static KeyValues checkValues(GatewayClient client) throws Exception {
        List<KeyValues> results =
                client.lookUpKeys(LookupQuery.forKeys(AccountJob.OPERATOR, List.of("unknown", AccountJob.HOT_KEY)));
        assertThat(results).map(result -> result.key().asText()).containsExactly("unknown", AccountJob.HOT_KEY);
        assertThat(results.get(0).values()).isEmpty();
        KeyValues hot = results.get(1);
        assertThat(hot.findValue("account").orElseThrow()).hasToString("{\"count\":500}");
        assertThat(hot.getPage("notes").entries())
                .map(entry -> entry.mapKey() + " " + entry.value().asText())
                .containsExactlyElementsOf(Stream.of(0, 1, 2)
                        .map(mapKey -> mapKey + " é of " + AccountJob.HOT_KEY)
                        .toList());
        assertThat(client.lookUpKeys(HOT_QUERY.withMinCheckpoint(hot)).get(0).values())
                .isEqualTo(hot.values());
        return hot;
    }

    private static void checkListPages(GatewayClient client) throws Exception {
        LookupQuery query = HOT_QUERY.withStates("first-offsets").withLimit(20);
        List<Long> offsets = new ArrayList<>();
        KeyValues.Page page = null;
        do {
            page = client.lookUpKeys(page == null ? query : query.withCursor(page.nextCursor()))
                    .get(0)
                    .getPage("first-offsets");
            assertThat(page.entries()).hasSizeLessThanOrEqualTo(20);
            page.entries().forEach(entry -> offsets.add(entry.value().asLong()));
        } while (page.nextCursor() != null);
        assertThat(offsets)
                .isEqualTo(
                        LongStream.range(0, 75).map(index -> 2 * index).boxed().toList());
    }
}
