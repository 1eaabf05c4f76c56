package io.keylane.stateclient;

import static io.keylane.stateclient.FakeStorageNode.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** All reads go to one shard, whose other replicas would need several device reads per key. */
class LargeStateHedgingTest {
    private final ClientFixture fixture = new ClientFixture(1, ClientSettings.DEFAULT);
    private final FakeStorageNode firstReplica = fixture.nodes.get(0);

    @BeforeEach
    void fillHedgeBudget() {
        fixture.readShardCount = 1;
        fixture.nodes.forEach(node -> node.isStateOnDevice = true);
        fixture.runLoad(3000);
    }

    @Test
    void hedgesTheLatencyTail() {
        assertThat(getQuantile(fixture.runLoad(1000), 0.999)).isLessThan(40);
    }

    @Test
    void keepsReadsOnFirstReplicaDuringShortPauses() {
        for (int pause = 0; pause < 20; pause++) {
            firstReplica.latency = random -> 35 * MILLISECOND;
            fixture.runLoad(20);
            firstReplica.latency = FakeStorageNode.REMOTE_LATENCY;
            fixture.runLoad(100);
        }

        assertThat(firstReplica.readCount).isGreaterThanOrEqualTo(fixture.issuedReadCount);
        assertThat(fixture.nodes.get(1).readCount + fixture.nodes.get(2).readCount)
                .isLessThan(fixture.issuedReadCount / 35);
    }

    @Test
    void leavesSilentReplica() {
        firstReplica.latency = random -> 100_000 * MILLISECOND;
        fixture.latencyMillis.clear();
        fixture.issueReads(5000);
        fixture.waitForReads();

        assertThat(fixture.latencyMillis).hasSize(5000).allMatch(millis -> millis < 250);
    }

    @Test
    void leavesReplicaThatStaysSlow() {
        firstReplica.latency = random -> 10 * FakeStorageNode.REMOTE_LATENCY.applyAsLong(random);
        fixture.runLoad(1500);

        assertThat(getQuantile(fixture.runLoad(3000), 0.9)).isLessThan(20);
    }

    private static long getQuantile(List<Long> sortedMillis, double quantile) {
        return sortedMillis.get((int) (quantile * sortedMillis.size()));
    }
}
