package io.keylane.stateclient;

import static io.keylane.stateclient.FakeStorageNode.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.message.StorageMessage.Status;
import io.keylane.protocol.testing.NetworkConditions;
import io.keylane.testsupport.KnownIssue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All latencies are in simulated time. */
class StateClientReadTest {
    private static final String HEDGES = "keylane.task.read.hedges";
    private static final String RETRIES = "keylane.task.read.retries";
    private static final String IN_FLIGHT = "keylane.task.reads.in.flight";

    enum NodeFault {
        PAUSED,
        TEN_TIMES_SLOWER,
        UNAVAILABLE;

        void setFault(FakeStorageNode storage, boolean isActive) {
            switch (this) {
                case PAUSED -> storage.node.setPaused(isActive);
                case TEN_TIMES_SLOWER ->
                    storage.latency =
                            random -> (isActive ? 10 : 1) * FakeStorageNode.REMOTE_LATENCY.applyAsLong(random);
                case UNAVAILABLE -> storage.status = isActive ? Status.UNAVAILABLE : Status.OK;
            }
        }
    }

    private final ClientFixture fixture = new ClientFixture(1, ClientSettings.DEFAULT);

    @KnownIssue("A read takes the first answer, and a value has no checksum in a replica's memory.")
    @Test
    void failsToOutvoteReplicaWithWrongValues() {
        fixture.nodes.get(0).returnsWrongValues = true;
        fixture.issueReads(ClientFixture.SHARD_COUNT);

        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(fixture::waitForReads)
                .withStackTraceContaining("16777216");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void answersEachReadOnceWithFourSlotsOnUnreliableNetwork(long seed) {
        var smallFixture = new ClientFixture(seed, ClientSettings.DEFAULT.withReads(4, true));
        smallFixture.cluster.getNetwork().setConditions(NetworkConditions.UNRELIABLE);
        smallFixture.issueReads(3000);
        smallFixture.waitForReads();
        smallFixture.cluster.runFor(Duration.ofSeconds(1));

        assertThat(smallFixture.completedReadCount).isEqualTo(3000);
        assertThat(smallFixture.getCount(IN_FLIGHT + ".max")).isEqualTo(4);
        assertThat(smallFixture.getCount(IN_FLIGHT)).isZero();
    }

    @Test
    void sendsOneRequestPerPreferredReplicaWithTheHighestFloor() {
        var floor = new CheckpointId(2, 12);
        fixture.client.setReadFloor(floor);
        fixture.client.setReadFloor(ClientFixture.PARENT);
        fixture.issueReads(600);
        // The connections open first.
        fixture.cluster.runFor(Duration.ofMillis(2));

        for (FakeStorageNode storage : fixture.nodes.subList(0, 3)) {
            assertThat(storage.readCount).isEqualTo(200);
            assertThat(storage.requests)
                    .map(request -> ((StorageMessage.ReadRequest) request).floor())
                    .containsExactly(floor);
        }
    }

    @Test
    void combinesReadsOfTasksOnOneThreadAndOutlivesOneOfThem() {
        StateClient otherClient = fixture.reader.createClient(1, fixture.registry);
        fixture.issueReads(300);
        fixture.issueReads(otherClient, 60);
        otherClient.close();
        fixture.cluster.runFor(Duration.ofMillis(2));
        assertThat(fixture.nodes.get(0).readCount).isEqualTo(120);
        assertThat(fixture.nodes.get(0).requests).hasSize(1);

        fixture.cluster.runFor(Duration.ofSeconds(1));
        assertThat(fixture.completedReadCount).isEqualTo(300);
    }

    @Test
    void keepsRetriesAndHedgesWithinOneBudgetWhileAllNodesStall() {
        fixture.nodes.forEach(storage -> storage.latency = random -> 3000 * MILLISECOND);
        fixture.issueReads(20_000);
        fixture.waitForReads();

        assertThat(fixture.getCount(HEDGES) + fixture.getCount(RETRIES)).isLessThan(0.12 * 20_000);
    }

    @Test
    void boundsBytesOfLargeCellsInFlight() {
        for (FakeStorageNode storage : fixture.nodes) {
            storage.largeCellBytes = 12 << 20;
            storage.latency = random -> 5 * MILLISECOND;
        }
        fixture.issueReads(160);

        fixture.cluster.runUntil(
                () -> {
                    long scanCount = fixture.nodes.stream()
                            .flatMap(storage -> storage.requests.stream())
                            .filter(StorageMessage.ScanRequest.class::isInstance)
                            .count();
                    assertThat(scanCount - fixture.completedReadCount).isBetween(0L, 2L);
                    return fixture.completedReadCount == 160;
                },
                Duration.ofSeconds(5));
    }

    @Test
    void hedgingRemovesTheLatencyTail() {
        List<Long> latencies = fixture.runLoad(3000);

        assertThat(getQuantile(latencies, 0.999)).isLessThan(30);
        assertThat(fixture.getCount(HEDGES) / fixture.issuedReadCount).isBetween(0.005, 0.03);
    }

    @Test
    void hedgesOnBothOtherReplicasWhileTheBudgetIsUnused() {
        fixture.runLoad(3000);
        // With one hedge at a time, about 14 of these reads would be slow twice.
        assertThat(fixture.runLoad(10_000)).filteredOn(millis -> millis >= 25).hasSizeLessThan(3);
    }

    @Test
    void sendsNoHedgeIfDisabled() {
        var plainFixture = new ClientFixture(1, ClientSettings.DEFAULT.withReads(32_768, false));

        assertThat(getQuantile(plainFixture.runLoad(3000), 0.999)).isGreaterThanOrEqualTo(50);
        assertThat(plainFixture.getCount(HEDGES) + plainFixture.getCount(RETRIES))
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {50, 1000})
    void boundsUselessTransmissionsWhenAllNodesAreSlow(long latencyMillis) {
        fixture.runLoad(200);
        fixture.nodes.forEach(storage -> storage.latency = random -> latencyMillis * MILLISECOND);
        fixture.runLoad((int) (2 * latencyMillis));
        double initialRepeatCount = fixture.getCount(HEDGES) + fixture.getCount(RETRIES);
        int readCount = fixture.runLoad(2000).size();

        assertThat(fixture.getCount(HEDGES) + fixture.getCount(RETRIES) - initialRepeatCount)
                .isLessThan(0.01 * readCount);
    }

    @Test
    void keepsHedgesWithinTheBudgetForBacklogUnderFixedLatency() {
        fixture.nodes.forEach(storage -> storage.latency = random -> 50 * MILLISECOND);
        fixture.issueReads(20_000);
        fixture.waitForReads();

        assertThat(fixture.getCount(IN_FLIGHT + ".max")).isEqualTo(20_000);
        assertThat(fixture.getCount(HEDGES)).isLessThan(0.11 * 20_000);
    }

    @ParameterizedTest
    @EnumSource(NodeFault.class)
    void avoidsFaultyNodeAndReturnsToIt(NodeFault fault) {
        FakeStorageNode storage = fixture.nodes.get(0);
        fixture.runLoad(500);
        fault.setFault(storage, true);
        List<Long> latencies = fixture.runLoad(2000);

        assertThat(getQuantile(latencies, 0.999)).isLessThan(40);
        assertThat(fixture.getCount(HEDGES) + fixture.getCount(RETRIES)).isLessThan(0.05 * fixture.issuedReadCount);

        fault.setFault(storage, false);
        fixture.runLoad(300);
        long initialReadCount = storage.readCount;
        int readCount = fixture.runLoad(300).size();
        assertThat(storage.readCount - initialReadCount).isGreaterThan(readCount / 4);
    }

    @Test
    void avoidsOnlyPreferredNodeWhenItSlowsDownGradually() {
        fixture.readShardCount = 1;
        for (int step = 1; step <= 10; step++) {
            long factor = step;
            fixture.nodes.get(0).latency = random -> factor * random.nextLong(2 * MILLISECOND, 10 * MILLISECOND);
            fixture.runLoad(200);
        }

        assertThat(getQuantile(fixture.runLoad(2000), 0.99)).isLessThan(40);
    }

    @Test
    void needsResponsesAtOnceOnlyIfTheyCanEndWait() {
        var response = new StorageMessage.ReadResponse(new StorageMessage.Client(1, 2, 0), Status.OK, new byte[0]);
        fixture.areReadsUrgent = false;
        fixture.runLoad(1000);
        fixture.issueReads(1000);
        assertThat(fixture.reader.isUrgent(response)).as("nothing waits").isFalse();
        fixture.client.addWaitingTasks(1);
        assertThat(fixture.reader.isUrgent(response))
                .as("some reads will need a hedge")
                .isFalse();
        double oldHedgeCount = fixture.getCount(HEDGES);
        fixture.cluster.runUntil(() -> fixture.getCount(HEDGES) > oldHedgeCount, Duration.ofMillis(30));
        assertThat(fixture.reader.isUrgent(response)).as("hedges are in flight").isTrue();

        fixture.client.addWaitingTasks(-1);
        assertThat(fixture.reader.isUrgent(response)).isFalse();
        fixture.areReadsUrgent = true;
        fixture.issueReads(1);
        fixture.cluster.runFor(Duration.ofMillis(1));
        assertThat(fixture.reader.isUrgent(response)).as("a callback waits").isTrue();
    }

    @Test
    void avoidsFaultyNodeAtLowRequestRate() {
        FakeStorageNode storage = fixture.nodes.get(0);
        storage.status = Status.UNAVAILABLE;

        for (int index = 0; index < 300; index++) {
            fixture.issueReads(1);
            fixture.cluster.runFor(Duration.ofMillis(10));
        }

        assertThat(storage.readCount)
                .as("of the 100 reads that prefer the node")
                .isLessThan(35);
    }

    @Test
    void avoidsNodeAtOnceAfterDisconnect() {
        fixture.reader.handleDisconnect("storage-0");
        fixture.issueReads(600);
        fixture.cluster.runFor(Duration.ofMillis(1));

        assertThat(fixture.nodes.get(0).readCount).isZero();
        fixture.waitForReads();
    }

    @Test
    void backsOffDuringOutageAndResumesOnTheOnlyReplicaThatReturns() {
        fixture.nodes.forEach(storage -> storage.status = Status.UNAVAILABLE);
        fixture.issueReads(60);
        fixture.cluster.runFor(Duration.ofMinutes(3));

        assertThat(fixture.completedReadCount).isZero();
        assertThat(fixture.getCount(RETRIES) / 60).isBetween(300.0, 400.0);

        fixture.nodes.get(2).status = Status.OK;
        fixture.cluster.runUntil(() -> fixture.completedReadCount == 60, Duration.ofSeconds(2));
    }

    @Test
    void completesEachOfManyScansOnceWithOneUsableReplica() {
        fixture.cluster.getNetwork().setConditions(NetworkConditions.UNRELIABLE);
        fixture.nodes.get(0).node.crashSilently();
        fixture.nodes.get(1).status = Status.UNAVAILABLE;
        List<Integer> completedScans = new ArrayList<>();
        IntStream.range(0, 300)
                .forEach(number -> scanShard(number % 6, (entries, isLast) -> completedScans.add(number)));
        fixture.cluster.runFor(Duration.ofSeconds(20));

        assertThat(completedScans)
                .containsExactlyInAnyOrderElementsOf(
                        IntStream.range(0, 300).boxed().toList());
    }

    @Test
    void runsNoCallbackAndRemovesMetersAfterClose() {
        List<Boolean> pages = new ArrayList<>();
        fixture.issueReads(10);
        scanShard(0, (entries, isLast) -> pages.add(isLast));
        fixture.client.close();
        fixture.cluster.runFor(Duration.ofSeconds(1));

        assertThat(fixture.completedReadCount).isZero();
        assertThat(pages).isEmpty();
        assertThat(fixture.registry.getMeters()).isEmpty();
    }

    private void scanShard(int shard, BiConsumer<byte[], Boolean> callback) {
        fixture.client.scanEntries(shard, ClientFixture.PARENT, new byte[0], new byte[0], 10, callback::accept);
    }

    private static long getQuantile(List<Long> sortedValues, double quantile) {
        return sortedValues.get((int) (quantile * sortedValues.size()));
    }
}
