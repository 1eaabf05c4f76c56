package io.keylane.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.JobGraph;
import io.keylane.engine.model.InputLog;
import io.keylane.engine.task.TaskScenario.Event;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.testing.SimulatedCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdleSourceTest {
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(8);

    private final InputLog<Event> input = new InputLog<>(2);
    private final TaskCluster cluster = new TaskCluster(
            new SimulatedCluster(1), this::buildGraph, 1, TaskScenario.DEFAULT_LIMITS, TaskTiming.DEFAULT);

    @Test
    void ignoresIdlePartitionUntilItsNextRecord() {
        cluster.startAttempt(1);
        sendEachSecond(0, 101, 107);
        assertThat(getWatermark()).isEqualTo(Long.MIN_VALUE);

        sendEachSecond(0, 108, 111);
        assertThat(getWatermark()).isEqualTo(110);

        sendEachSecond(1, 115, 115);
        sendEachSecond(0, 120, 121);
        assertThat(getWatermark()).isEqualTo(114);
    }

    @Test
    void advancesToLatestWatermarkIfEarliestPartitionBecomesIdleLast() {
        cluster.startAttempt(1);
        sendEachSecond(0, 500, 500);
        sendEachSecond(1, 101, 102);
        assertThat(getWatermark()).isEqualTo(101);

        cluster.simulation.runFor(IDLE_TIMEOUT.multipliedBy(2));

        assertThat(getWatermark()).isEqualTo(499);
    }

    @Test
    void doesNotCountTimeUnderBackpressure() {
        cluster.startAttempt(1);
        sendEachSecond(0, 500, 500);
        sendEachSecond(1, 101, 101);
        cluster.getHosts().get(0).callTask(task -> task.setPaused(true));
        cluster.simulation.runFor(Duration.ofSeconds(1));
        sendEachSecond(1, 102, 102);

        cluster.simulation.runFor(IDLE_TIMEOUT.multipliedBy(10));
        cluster.getHosts().get(0).callTask(task -> task.setPaused(false));
        cluster.simulation.runFor(Duration.ofSeconds(1));

        assertThat(getWatermark()).isEqualTo(101);
    }

    @Test
    void doesNotTreatUnreachableSourceAsIdle() {
        input.setResponseCount(0);
        cluster.startAttempt(1);
        sendEachSecond(0, 500, 500);
        sendEachSecond(1, 101, 101);
        cluster.simulation.runFor(IDLE_TIMEOUT.multipliedBy(10));
        assertThat(getWatermark()).isEqualTo(100);

        input.setResponseCount(2);
        cluster.simulation.runFor(Duration.ofSeconds(2));
        assertThat(getWatermark()).isEqualTo(499);
    }

    @Test
    void doesNotTreatUnreadInputAsIdle() {
        input.withholdPartition(1);
        cluster.startAttempt(1);
        sendEachSecond(1, 101, 101);
        sendEachSecond(0, 500, 500);

        cluster.simulation.runFor(IDLE_TIMEOUT.multipliedBy(10));

        assertThat(getWatermark()).isEqualTo(Long.MIN_VALUE);
    }

    @Test
    void holdsWatermarkWhileEndOffsetOfIdlePartitionIsOutdated() {
        cluster.startAttempt(1);
        sendEachSecond(0, 101, 111);
        input.setEndOffsetsCurrent(false);
        sendEachSecond(0, 112, 113);
        assertThat(getWatermark()).isEqualTo(110);

        input.setEndOffsetsCurrent(true);
        cluster.simulation.runFor(Duration.ofSeconds(1));
        assertThat(getWatermark()).isEqualTo(112);
    }

    @ParameterizedTest(name = "isPartitionAdded={0}")
    @ValueSource(booleans = {false, true})
    void holdsWatermarkForRecordAfterLastResponseOfIdleSource(boolean isPartitionAdded) {
        InputLog<Event> idleInput = new InputLog<>(1);
        TaskCluster twoSources = new TaskCluster(
                new SimulatedCluster(1),
                () -> {
                    JobGraph graph = buildGraph();
                    graph.readFrom("idle", idleInput).withEventTime(Event::timeMillis, Duration.ZERO, IDLE_TIMEOUT);
                    return graph;
                },
                1,
                TaskScenario.DEFAULT_LIMITS,
                TaskTiming.DEFAULT);
        twoSources.startAttempt(1);
        input.appendRecord(0, new Event("key", 100, ""));
        twoSources.simulation.runFor(IDLE_TIMEOUT.multipliedBy(2));
        assertThat(twoSources.getExpiryWatermark(0)).isEqualTo(99);

        idleInput.freezeResponses();
        if (isPartitionAdded) {
            idleInput.addPartition();
        }
        idleInput.appendRecord(idleInput.getPartitionCount() - 1, new Event("key", 110, ""));
        input.appendRecord(0, new Event("key", 120, ""));
        twoSources.simulation.runFor(Duration.ofMillis(250));

        assertThat(twoSources.getExpiryWatermark(0)).isEqualTo(99);

        idleInput.resumeResponses();
        twoSources.simulation.runFor(Duration.ofSeconds(1));
        assertThat(twoSources.getExpiryWatermark(0)).isEqualTo(isPartitionAdded ? 99 : 109);
    }

    @Test
    void holdsWatermarkForUnreadRecordOfPartitionThatIsAlreadyIdle() {
        cluster.startAttempt(1);
        sendEachSecond(0, 101, 111);
        input.withholdPartition(1);
        sendEachSecond(1, 112, 112);
        sendEachSecond(0, 120, 121);

        assertThat(getWatermark()).isEqualTo(110);
    }

    @Test
    void ignoresPartitionWhoseRecordsHaveNoEventTime() {
        cluster.startAttempt(1);
        for (long timeMillis = 101; timeMillis <= 111; timeMillis++) {
            input.appendRecord(1, new Event("key", timeMillis, "filtered"));
            input.appendMarker(1);
            sendEachSecond(0, timeMillis, timeMillis);
        }

        assertThat(getWatermark()).isEqualTo(110);
    }

    @Test
    void keepsLastWatermarkOfEndedPartitionBesideIdleOne() {
        cluster.startAttempt(1);
        cluster.simulation.runFor(IDLE_TIMEOUT.multipliedBy(2));
        input.appendRecord(0, new Event("key", 500, ""));
        input.endPartition(0);
        cluster.simulation.runFor(Duration.ofSeconds(1));

        assertThat(getWatermark()).isEqualTo(499);
    }

    @Test
    void keepsLastWatermarkOfEndedPartitionAcrossRestarts() {
        cluster.startAttempt(1);
        input.appendRecord(0, new Event("key", 500, ""));
        input.endPartition(0);
        for (int restartCount = 0; restartCount < 2; restartCount++) {
            cluster.simulation.runFor(Duration.ofSeconds(1));
            assertThat(cluster.getPositions()).anyMatch(SourcePosition::hasEnded);
            cluster.startAttempt(1);
        }
        cluster.simulation.runFor(IDLE_TIMEOUT.multipliedBy(2));

        assertThat(getWatermark()).isEqualTo(499);
    }

    private void sendEachSecond(int partition, long firstTimeMillis, long lastTimeMillis) {
        for (long timeMillis = firstTimeMillis; timeMillis <= lastTimeMillis; timeMillis++) {
            input.appendRecord(partition, new Event("key", timeMillis, ""));
            cluster.simulation.runFor(Duration.ofSeconds(1));
        }
    }

    private long getWatermark() {
        return cluster.getExpiryWatermark(0);
    }

    private JobGraph buildGraph() {
        JobGraph graph = new JobGraph();
        graph.readFrom("input", input)
                .filter(event -> event.text().isEmpty())
                .withEventTime(Event::timeMillis, Duration.ZERO, IDLE_TIMEOUT);
        return graph;
    }
}
