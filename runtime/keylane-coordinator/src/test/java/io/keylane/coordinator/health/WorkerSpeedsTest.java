package io.keylane.coordinator.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.message.HealthMessage.ProcessorSample;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WorkerSpeedsTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "throttled to a third of a core, 0.8, 0.33, 6, 1.5, 0.5, true",
        "crowded out by other processes, 0.1, 0.33, 9, 1.5, 0.5, true",
        "stopped most of the time, 0.95, 0.2, 0.3, 1.5, 0.5, true",
        "busy with one hot key, 0, 1.8, 0.6, 0.3, 0, false",
        "blocked by one hot key, 0, 0.05, 0.01, 0.3, 0, false",
        "saturated slightly before the others, 0.1, 3.9, 46, 3.4, 3, false",
        "as slow as the others, 0.1, 0.33, 9, 0.4, 8, false",
        "idle, 0, 0.01, 0.05, 0.01, 0, false"
    })
    void findsOnlyWorkerThatIsDeniedCpuTime(
            String situation,
            double pausedFraction,
            double usedCores,
            double waitingThreads,
            double peerCores,
            double peerWaitingThreads,
            boolean isSlow) {
        var peer = new ProcessorSample(0, peerCores, peerWaitingThreads, 4);
        var speeds = new WorkerSpeeds(
                Map.of("worker", new ProcessorSample(pausedFraction, usedCores, waitingThreads, 4), "peer", peer));
        assertThat(speeds.findSymptom("worker") != null).as(situation).isEqualTo(isSlow);
        assertThat(speeds.findSymptom("peer")).isNull();
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "half of its cores taken by other processes, 0, 2, 2, 3, 0.3, 5, true",
        "half of its time stolen, 0.47, 2.1, 0.2, 3, 0.3, 5, true",
        "a fifth of its time stolen, 0.2, 3.2, 0.2, 3, 0.3, 5, false",
        "peer without cores for its work, 0, 2, 2, 3, 0.3, 1, false",
        "saturated on all its cores, 0, 3.9, 6, 1, 0.1, 5, false",
        "hot key on a machine that all share, 0, 2, 3, 0.1, 0.1, 5, false"
    })
    void findsBottleneckOnlyIfPeersWouldBeFaster(
            String situation,
            double pausedFraction,
            double usedCores,
            double waitingThreads,
            double peerCores,
            double peerWaitingThreads,
            int peerCount,
            boolean isBottleneck) {
        Map<String, ProcessorSample> samples = new HashMap<>();
        samples.put("worker", new ProcessorSample(pausedFraction, usedCores, waitingThreads, 4));
        for (int index = 0; index < peerCount; index++) {
            samples.put("peer-" + index, new ProcessorSample(0, peerCores, peerWaitingThreads, 4));
        }
        var speeds = new WorkerSpeeds(samples);

        assertThat(speeds.findBottleneck("worker") != null).as(situation).isEqualTo(isBottleneck);
        assertThat(speeds.findBottleneck("peer-0")).isNull();
    }

    @ParameterizedTest(name = "pausedFraction={0}")
    @CsvSource({"0.78, false, false", "0.85, false, true", "0.95, true, true"})
    void excludesSlowWorkerOnlyIfSlowestRemainingOneIsClearlyFaster(
            double pausedFraction, boolean isStraggler, boolean isBottleneck) {
        Map<String, ProcessorSample> samples = new HashMap<>();
        samples.put("worker", new ProcessorSample(pausedFraction, 0.2, 0, 4));
        for (double stolenShare : new double[] {0.1, 0.22, 0.29, 0.35, 0.42, 0.5, 0.58, 0.74}) {
            samples.put("peer-" + stolenShare, new ProcessorSample(stolenShare, 1, 0, 4));
        }
        var speeds = new WorkerSpeeds(samples);

        assertThat(speeds.findSymptom("worker")).isNotNull();
        assertThat(speeds.findStraggler("worker") != null).isEqualTo(isStraggler);
        assertThat(speeds.findBottleneck("worker") != null).isEqualTo(isBottleneck);
    }
}
