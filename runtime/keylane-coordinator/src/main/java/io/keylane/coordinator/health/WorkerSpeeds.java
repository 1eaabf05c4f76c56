package io.keylane.coordinator.health;

import io.keylane.coordinator.state.StoredIncident;
import io.keylane.protocol.message.HealthMessage.ProcessorSample;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Compares the speeds of an attempt's workers. A speed is the fraction of the CPU time that a process asks for which it
 * gets. It does not depend on the cost of records, so a hot key or a blocking function does not lower it.
 */
public final class WorkerSpeeds {
    /** A slow worker has less than this fraction of the others' median speed. */
    private static final double MAX_SPEED_RATIO = 0.4;

    /** A bottleneck has less than this fraction of the others' median speed, and uses less of their cores. */
    private static final double MAX_BOTTLENECK_RATIO = 0.75;
    /** A peer below this speed competes for its cores, so those that it does not use are not spare. */
    private static final double MIN_PEER_SPEED = 0.8;
    /** A worker that uses this fraction of a peer's cores is saturated, and a peer would be no faster. */
    private static final double SATURATED_CORE_FRACTION = 0.5;

    /** The margin over the members' CPU usage that a speed test must show. */
    private static final double READMISSION_MARGIN = 1.25;

    /** Added to the used cores, so that a slow process must have more than one waiting thread on average. */
    private static final double IDLE_CORES = 0.5;

    private final Map<String, ProcessorSample> samples;

    /** {@code samples} has the latest sample of each member, by name. */
    public WorkerSpeeds(Map<String, ProcessorSample> samples) {
        this.samples = samples;
    }

    /** Returns the symptom of a slow member, or null. At most half of the members are slow. */
    public @Nullable Symptom findSymptom(String workerName) {
        ProcessorSample sample = samples.get(workerName);
        if (sample == null || computeSpeed(sample) >= MAX_SPEED_RATIO) {
            return null;
        }
        double speedRatio = computeSpeed(sample) / computeMedian(WorkerSpeeds::computeSpeed);
        return speedRatio < MAX_SPEED_RATIO && sample.usedCores() < computeSaturatedCores()
                ? describeSlowness(sample, speedRatio)
                : null;
    }

    /** Returns the symptom of a slow member whose exclusion would end the job's delay, or null. */
    public @Nullable Symptom findStraggler(String workerName) {
        return findOutlier(workerName, MAX_SPEED_RATIO);
    }

    /**
     * Returns the symptom of a member without which a job with a backlog would be faster, or null.
     * Unless it is slow, the others must get the time that they ask for, and have cores to spare for its work.
     */
    public @Nullable Symptom findBottleneck(String workerName) {
        ProcessorSample sample = samples.get(workerName);
        if (sample == null || computeSpeed(sample) >= MAX_BOTTLENECK_RATIO) {
            return null;
        }
        double speedRatio = computeSpeed(sample) / computeMedian(WorkerSpeeds::computeSpeed);
        if (findSymptom(workerName) != null) {
            return findOutlier(workerName, MAX_BOTTLENECK_RATIO);
        }
        double spareCores = samples.entrySet().stream()
                .filter(entry -> !entry.getKey().equals(workerName))
                .map(Map.Entry::getValue)
                .filter(peer -> 1 - peer.pausedFraction() >= MIN_PEER_SPEED
                        && peer.usedCores() >= MIN_PEER_SPEED * (peer.usedCores() + peer.waitingThreads()))
                .mapToDouble(peer -> peer.coreCount() - peer.usedCores())
                .sum();
        return computeSpeed(sample) < MAX_BOTTLENECK_RATIO * findRemainingSpeed(MAX_BOTTLENECK_RATIO)
                        && sample.usedCores() < MAX_BOTTLENECK_RATIO * computeMedian(ProcessorSample::coreCount)
                        && spareCores > sample.usedCores() / MAX_BOTTLENECK_RATIO
                ? describeSlowness(sample, speedRatio)
                : null;
    }

    /** Returns the symptom of a slow member with less than {@code maxRatio} of the speed of each member that is not slow. */
    private @Nullable Symptom findOutlier(String workerName, double maxRatio) {
        ProcessorSample sample = samples.get(workerName);
        Symptom symptom = findSymptom(workerName);
        return sample != null
                        && symptom != null
                        && computeSpeed(sample) < maxRatio * findRemainingSpeed(MAX_SPEED_RATIO)
                ? symptom
                : null;
    }

    /** Returns the lowest speed that is at least {@code minRatio} of the median. After all exclusions, the job waits for that member. */
    private double findRemainingSpeed(double minRatio) {
        double minSpeed = minRatio * computeMedian(WorkerSpeeds::computeSpeed);
        return samples.values().stream()
                .mapToDouble(WorkerSpeeds::computeSpeed)
                .filter(speed -> speed >= minSpeed)
                .min()
                .orElse(0);
    }

    private static Symptom describeSlowness(ProcessorSample sample, double speedRatio) {
        return new Symptom(
                StoredIncident.Cause.WORKER_SLOW,
                String.format(
                        Locale.ROOT,
                        "runs at %.0f%% of the others' speed: it gets %.2f cores, and is paused %.0f%% of the time",
                        100 * speedRatio,
                        sample.usedCores(),
                        100 * sample.pausedFraction()));
    }

    /** Returns the cores that a worker must get in a speed test before it rejoins. */
    public double computeRequiredCores() {
        return Math.min(READMISSION_MARGIN * computeMedian(ProcessorSample::usedCores), computeSaturatedCores());
    }

    /** Returns whether a worker without tasks is paused so much more than the members that it would be slow. */
    public boolean isMostlyPaused(ProcessorSample sample) {
        return 1 - sample.pausedFraction() < MAX_SPEED_RATIO * computeMedian(member -> 1 - member.pausedFraction());
    }

    private double computeSaturatedCores() {
        return SATURATED_CORE_FRACTION * computeMedian(ProcessorSample::coreCount);
    }

    /** Returns the upper median, or 0 without members. */
    private double computeMedian(ToDoubleFunction<ProcessorSample> measure) {
        double[] values =
                samples.values().stream().mapToDouble(measure).sorted().toArray();
        return values.length == 0 ? 0 : values[values.length / 2];
    }

    /** A throttled thread counts both as paused and as waiting, so the two fractions are not multiplied. */
    public static double computeSpeed(ProcessorSample sample) {
        double usedCores = sample.usedCores() + IDLE_CORES;
        return Math.min(1 - sample.pausedFraction(), usedCores / (usedCores + sample.waitingThreads()));
    }
}
