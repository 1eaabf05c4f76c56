package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.message.StorageMessage;
import io.keylane.simulation.cluster.WorkerHost;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Checks what a worker measures by itself. */
class WorkerTimingScenarioTest extends Scenario {
    @Test
    void attributesLateQuorumToStaging() {
        startJob();
        assertThat(getMaxPhaseMillis("staging")).isLessThan(400);

        Runnable endDelay = holdMessages((receiverName, message) ->
                receiverName.equals(getWorker(1).getName()) && message instanceof StorageMessage.StageResponse);
        runWithInput(Duration.ofMillis(800));
        endDelay.run();
        runWithInput(Duration.ofSeconds(1));

        assertThat(getMaxPhaseMillis("staging")).isBetween(400.0, 1600.0);
        assertThat(getMeters().get("keylane.worker.lane.starts").counter().count())
                .isOne();
    }

    @Test
    void countsIdleTimeAsWaitForInput() {
        startJob();
        double startSeconds = getWaitSeconds("input");

        cluster.getSimulation().runFor(Duration.ofSeconds(3));

        assertThat(getWaitSeconds("input") - startSeconds).isGreaterThan(2.9);
        assertThat(getWaitSeconds("output")).isZero();
    }

    @Test
    void countsStopAsPause() {
        startJob();
        getWorker(1).addLoopDelay("output", Duration.ofSeconds(5));
        var stop = cluster.callLeader(leader -> leader.stopJob(null));

        runWithInput(Duration.ofSeconds(1));

        assertThat(stop).isNotDone();
        assertThat(getWaitSeconds("output")).isGreaterThan(0.5);
    }

    private MeterRegistry getMeters() {
        return ((WorkerHost) getWorker(1)).getMeters();
    }

    private double getMaxPhaseMillis(String phase) {
        return getMeters()
                .get("keylane.worker.epoch.phase")
                .tag("phase", phase)
                .timer()
                .max(TimeUnit.MILLISECONDS);
    }

    private double getWaitSeconds(String cause) {
        return getMeters().get("keylane.task.source.wait.seconds").tag("cause", cause).functionCounters().stream()
                .mapToDouble(FunctionCounter::count)
                .sum();
    }
}
