package io.keylane.stateclient;

import static io.keylane.stateclient.FakeStorageNode.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.message.NodeLoad;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** All reads go to one shard, whose other replicas would need several device reads per key. */
class LargeStateHedgingTest {
    private static final NodeLoad ON_DEVICE = new NodeLoad(true, false, 0);

    private final ClientFixture fixture = new ClientFixture(1, ClientSettings.DEFAULT);
    private final FakeStorageNode firstReplica = fixture.nodes.get(0);

    @BeforeEach
    void fillHedgeBudget() {
        fixture.readShardCount = 1;
        fixture.nodes.forEach(node -> node.load = ON_DEVICE);
        fixture.runLoad(3000);
    }

    @Test
    void hedgesTheLatencyTailOnFirstReplica() {
        long oldReadCount = countReadsOfOtherReplicas();

        assertThat(getQuantile(fixture.runLoad(1000), 0.999)).isLessThan(40);
        assertThat(countReadsOfOtherReplicas() - oldReadCount).isLessThan(10);
    }

    @Test
    void hedgesSingleLateReadOnAnotherReplica() {
        fixture.cluster.runFor(Duration.ofSeconds(1));
        firstReplica.latency = random -> 100 * MILLISECOND;
        fixture.nodes.get(1).latency = random -> 5 * MILLISECOND;

        assertThat(fixture.runLoad(2)).allMatch(millis -> millis < 40);
    }

    @Test
    void repeatsNoReadOfSaturatedReplica() {
        firstReplica.load = new NodeLoad(true, false, 300);
        fixture.runLoad(20);
        long oldReadCount = countReadsOfOtherReplicas() + firstReplica.readCount;
        firstReplica.latency = random -> 300 * MILLISECOND;

        int readCount = fixture.runLoad(3000).size();

        assertThat(countReadsOfOtherReplicas() + firstReplica.readCount - oldReadCount)
                .isEqualTo(readCount);
        assertThat(fixture.client.getQueueDelayNanos()).isEqualTo(300 * MILLISECOND);
    }

    @Test
    void ignoresQueueOfDisconnectedReplica() {
        firstReplica.load = new NodeLoad(true, false, 4000);
        fixture.runLoad(20);

        fixture.reader.handleDisconnect("storage-0");

        assertThat(fixture.client.getQueueDelayNanos()).isZero();
    }

    @Test
    void leavesSaturatedReplicaThatFallsSilent() {
        firstReplica.load = new NodeLoad(true, false, 30);
        fixture.runLoad(100);
        firstReplica.node.setPaused(true);

        assertThat(fixture.runLoad(1000)).allMatch(millis -> millis < 500);
        assertThat(fixture.client.getQueueDelayNanos()).isZero();
    }

    @Test
    void leavesDegradedReplicaUntilItsReportEnds() {
        firstReplica.load = new NodeLoad(true, true, 0);
        fixture.runLoad(100);
        assertThat(countReadsOfFirstReplica(1000)).isBetween(1L, 20L);

        firstReplica.load = ON_DEVICE;
        fixture.runLoad(200);
        assertThat(countReadsOfFirstReplica(1000)).isGreaterThanOrEqualTo(10_000);
    }

    @Test
    void keepsDegradedReplicaWhileAnotherIsLost() {
        fixture.nodes.get(2).node.crashSilently();
        fixture.reader.handleDisconnect("storage-2");
        firstReplica.load = new NodeLoad(true, true, 0);
        fixture.runLoad(100);

        assertThat(countReadsOfFirstReplica(1000)).isGreaterThanOrEqualTo(10_000);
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
        assertThat(countReadsOfOtherReplicas()).isLessThan(fixture.issuedReadCount / 35);
    }

    @Test
    void waitsWhileSecondReplicaLoadsFiltersOfLostOne() {
        firstReplica.node.crashSilently();
        fixture.reader.handleDisconnect("storage-0");
        long oldReadCount = fixture.nodes.get(2).readCount;
        fixture.nodes.get(1).latency = random -> 200 * MILLISECOND;
        fixture.issueReads(2000);
        fixture.waitForReads();

        assertThat(fixture.nodes.get(2).readCount - oldReadCount).isLessThan(20);
    }

    @Test
    void leavesDegradedReplicaLongAfterDisconnectOfUnusedOne() {
        fixture.reader.handleDisconnect("storage-2");
        fixture.cluster.runFor(Duration.ofSeconds(11));
        firstReplica.load = new NodeLoad(true, true, 0);
        fixture.runLoad(100);

        assertThat(countReadsOfFirstReplica(1000)).isLessThan(20);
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

    private long countReadsOfFirstReplica(int durationMillis) {
        long oldReadCount = firstReplica.readCount;
        fixture.runLoad(durationMillis);
        return firstReplica.readCount - oldReadCount;
    }

    private long countReadsOfOtherReplicas() {
        return fixture.nodes.get(1).readCount + fixture.nodes.get(2).readCount;
    }

    private static long getQuantile(List<Long> sortedMillis, double quantile) {
        return sortedMillis.get((int) (quantile * sortedMillis.size()));
    }
}
