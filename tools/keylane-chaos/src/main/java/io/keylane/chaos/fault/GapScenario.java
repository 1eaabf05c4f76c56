package io.keylane.chaos.fault;

import io.keylane.admin.Polling;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.launcher.local.LocalNode;
import io.keylane.launcher.process.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** Injects single faults, and measures the longest gap in any output partition from the fault to the full recovery. */
public final class GapScenario implements Scenario {
    /** One row of the table. The coordinator is always the leading one. */
    public record Target(Role role, FaultType type, long maxGapMillis, boolean allowsRollback) {}

    /** The repetitions of one target. */
    public record Measurement(Target target, List<Long> gapsMillis, List<Integer> newAttemptCounts) {
        public boolean meetsTarget() {
            return !gapsMillis.isEmpty()
                    && gapsMillis.stream().allMatch(gap -> gap <= target.maxGapMillis())
                    && (target.allowsRollback() || newAttemptCounts.stream().allMatch(count -> count == 0));
        }
    }

    /** Longer than each target and than failure detection. */
    private static final Duration FAULT_DURATION = Duration.ofSeconds(5);

    /** Lets the JIT compilers of new processes finish. */
    private static final Duration WARM_UP_TIME = Duration.ofSeconds(15);

    /** A worker that fails again sooner is readmitted only after a delay. */
    private static final Duration WORKER_PROBATION_TIME = Duration.ofSeconds(20);

    private static final Duration MAX_TIME_PER_FAULT = Duration.ofSeconds(60);

    private static final List<Target> TARGETS = List.of(
            new Target(Role.STORAGE, FaultType.KILL, 500, false),
            new Target(Role.STORAGE, FaultType.PAUSE, 500, false),
            new Target(Role.STORAGE, FaultType.WIPE, 500, false),
            new Target(Role.STORAGE, FaultType.REWIND, 500, false),
            new Target(Role.COORDINATOR, FaultType.KILL, 2000, false),
            new Target(Role.COORDINATOR, FaultType.PAUSE, 2000, false),
            new Target(Role.COORDINATOR, FaultType.WIPE, 2000, false),
            new Target(Role.COORDINATOR, FaultType.REWIND, 2000, false),
            new Target(Role.WORKER, FaultType.KILL, 2000, true),
            new Target(Role.WORKER, FaultType.TERMINATION, 2000, true),
            new Target(Role.WORKER, FaultType.PAUSE, 4000, true),
            new Target(Role.WORKER, FaultType.PARTITION, 4000, true));

    private final Random random;
    private final int repetitionCount;
    private final List<Measurement> measurements;

    public GapScenario(long seed, int repetitionCount, List<FaultType> enabledTypes) {
        this.random = new Random(seed);
        this.repetitionCount = repetitionCount;
        this.measurements = TARGETS.stream()
                .filter(target -> enabledTypes.contains(target.type()))
                .map(target -> new Measurement(target, new ArrayList<>(), new ArrayList<>()))
                .toList();
    }

    /** Returns an upper bound for the time in which the scenario needs input. */
    public Duration getMaxDuration() {
        return MAX_TIME_PER_FAULT.multipliedBy(1 + (long) repetitionCount * measurements.size());
    }

    public List<Measurement> getMeasurements() {
        return measurements;
    }

    @Override
    public void runFaults(Context context) throws Exception {
        Polling.sleepFor(WARM_UP_TIME);
        StatusResponse status = context.recovery().waitForRecovery();
        for (int repetition = 0; repetition < repetitionCount; repetition++) {
            for (Measurement measurement : measurements) {
                if (status != null) {
                    status = measureFault(context, measurement, status);
                }
            }
        }
    }

    private @Nullable StatusResponse measureFault(Context context, Measurement measurement, StatusResponse before)
            throws Exception {
        Target target = measurement.target();
        if (target.role() == Role.WORKER) {
            Polling.sleepFor(WORKER_PROBATION_TIME);
        }
        List<String> candidates = context.system().getNodeNames(target.role());
        String nodeName =
                target.role() == Role.COORDINATOR ? before.leader() : candidates.get(random.nextInt(candidates.size()));
        List<String> peerNames = context.system().getNodes().stream()
                .map(LocalNode::name)
                .filter(name -> target.type().isPartition() && !name.equals(nodeName))
                .toList();
        long startEpochMillis = System.currentTimeMillis();
        context.injector()
                .runEpisode(List.of(new Fault(
                        target.type(),
                        List.of(nodeName),
                        peerNames,
                        Duration.ZERO,
                        FAULT_DURATION,
                        random.nextLong())));
        StatusResponse after = context.recovery().waitForAllWorkers();
        if (after != null) {
            long nowMillis = System.currentTimeMillis();
            long gapMillis = context.gaps().findLongestGapMillis(startEpochMillis, nowMillis, nowMillis);
            long returnEpochMillis = startEpochMillis + FAULT_DURATION.toMillis();
            measurement.gapsMillis().add(gapMillis);
            measurement.newAttemptCounts().add(after.attempt() - before.attempt());
            context.log()
                    .logEvent("Longest gap %d ms (%d ms in the first %d s), %d new attempts"
                            .formatted(
                                    gapMillis,
                                    context.gaps().findLongestGapMillis(startEpochMillis, returnEpochMillis, nowMillis),
                                    FAULT_DURATION.toSeconds(),
                                    after.attempt() - before.attempt()));
        }
        return after;
    }
}
