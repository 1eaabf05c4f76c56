package io.keylane.chaos.cases;

import io.keylane.admin.ClusterUnavailableException;
import io.keylane.admin.Polling;
import io.keylane.chaos.cluster.SystemUnderTest;
import io.keylane.chaos.fault.Fault;
import io.keylane.chaos.fault.Scenario;
import io.keylane.chaos.probe.ProbeClient;
import io.keylane.coordinator.admin.Finding;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.launcher.process.Role;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One execution of a case: collects the status meanwhile, and compares measurements with requirements. Thread-safe. */
final class Trial {
    static final Duration BASELINE_DURATION = Duration.ofSeconds(10);

    private static final long TARGET_P99_MILLIS = 250;
    private static final long MAX_HANDOVER_GAP_MILLIS = 2000;

    private final Scenario.Context context;
    private final ProbeClient probes;
    private final StatusResponse initialStatus;
    private final String workerName;
    private final Duration soakDuration;
    private final long startEpochMillis = System.currentTimeMillis();
    private final Map<Finding.Cause, Set<String>> reportedNodes = new ConcurrentSkipListMap<>();

    /** Evaluated after the recovery, when the delayed scores have appeared. */
    private final List<Function<StatusResponse, CaseResult.Requirement>> requirements = new CopyOnWriteArrayList<>();

    Trial(
            Scenario.Context context,
            ProbeClient probes,
            StatusResponse initialStatus,
            String workerName,
            Duration soakDuration) {
        this.context = context;
        this.probes = probes;
        this.initialStatus = initialStatus;
        this.workerName = workerName;
        this.soakDuration = soakDuration;
    }

    SystemUnderTest getSystem() {
        return context.system();
    }

    ProbeClient getProbes() {
        return probes;
    }

    /** Returns the worker to which the case applies its fault. */
    String getWorkerName() {
        return workerName;
    }

    Duration getSoakDuration() {
        return soakDuration;
    }

    StatusResponse getStatus() {
        return getSystem().getClient().getStatus();
    }

    long getElapsedMillis() {
        return System.currentTimeMillis() - startEpochMillis;
    }

    void sleepUntil(Duration timeSinceStart) {
        Polling.sleepFor(Duration.ofMillis(Math.max(0, timeSinceStart.toMillis() - getElapsedMillis())));
    }

    /** Runs the faults concurrently, and returns when all have ended. */
    void runFaults(Fault... faults) throws Exception {
        context.injector().runEpisode(List.of(faults));
    }

    /** Returns false after a violation. */
    boolean waitForRecovery() {
        return context.recovery().waitForAllWorkers() != null;
    }

    void logEvent(String event) {
        context.log().logEvent(event);
    }

    void pollStatus() {
        try {
            getStatus().findings().forEach(finding -> reportedNodes
                    .computeIfAbsent(finding.cause(), cause -> new ConcurrentSkipListSet<>())
                    .addAll(finding.nodes()));
        } catch (ClusterUnavailableException exception) {
            context.log().logEvent("No status: " + exception.getMessage());
        }
    }

    void requireCondition(String description, boolean isMet) {
        requirements.add(status -> new CaseResult.Requirement(description, isMet));
    }

    /** Requires that the status has reported one of {@code causes} so far, with any of {@code nodeNames}. */
    void requireFinding(List<String> nodeNames, Finding.Cause... causes) {
        boolean isReported = Stream.of(causes)
                .map(reportedNodes::get)
                .anyMatch(nodes -> nodes != null && (nodeNames.isEmpty() || !Collections.disjoint(nodes, nodeNames)));
        requireCondition(
                "status reports %s%s"
                        .formatted(
                                Stream.of(causes).map(Finding.Cause::name).collect(Collectors.joining(" or ")),
                                nodeNames.isEmpty() ? "" : " for " + String.join(" or ", nodeNames)),
                isReported);
    }

    /** Requires that the status has reported one of {@code causes} so far, unless no gap has exceeded {@code maxMillis}. */
    void requireFindingForGap(long maxMillis, Finding.Cause... causes) {
        if (Stream.of(causes).anyMatch(reportedNodes::containsKey)) {
            requireFinding(List.of(), causes);
        } else {
            long gapMillis = findLongestGapMillis(startEpochMillis, System.currentTimeMillis());
            requireAtMost("output gap in ms that status does not report", status -> gapMillis, () -> maxMillis);
        }
    }

    /** Limits the gaps that have started since the start of the case. */
    void requireGap(long maxMillis) {
        long endEpochMillis = System.currentTimeMillis();
        requireAtMost(
                "output gap in ms", status -> findLongestGapMillis(startEpochMillis, endEpochMillis), () -> maxMillis);
    }

    /** Requires that the absent workers rejoin in one short handover, between now and the recovery. */
    void requireOneHandover() {
        long nowMillis = System.currentTimeMillis();
        int attempt = getStatus().attempt();
        requireAtMost("attempts for the return", status -> (long) status.attempt() - attempt, () -> 1);
        requireAtMost(
                "output gap of the return in ms",
                status -> findLongestGapMillis(nowMillis, Long.MAX_VALUE),
                () -> MAX_HANDOVER_GAP_MILLIS);
    }

    /** Applies until the recovery. */
    void requireNoShardMove() {
        requireAtMost(
                "placement changes",
                status -> (long) status.placementVersion() - initialStatus.placementVersion(),
                () -> 0);
    }

    /** Limits the p99 of the events that were sent from {@code delay} after the start of the case until now. */
    void requireLatency(Duration delay, LongUnaryOperator maxMillisByNormalMillis) {
        requireLatency(delay, Duration.ofMillis(getElapsedMillis()), maxMillisByNormalMillis);
    }

    /** Limits the p99 of the events that were sent between two times since the start of the case. */
    void requireLatency(Duration start, Duration end, LongUnaryOperator maxMillisByNormalMillis) {
        requireAtMost(
                "p99 in ms from %d to %d s".formatted(start.toSeconds(), end.toSeconds()),
                status -> context.latencies()
                        .computeP99Millis(startEpochMillis + start.toMillis(), startEpochMillis + end.toMillis()),
                () -> maxMillisByNormalMillis.applyAsLong(computeNormalP99Millis()));
    }

    void requireNormalLatency(Duration delay) {
        requireLatency(delay, Trial::computeMaxNormalMillis);
    }

    /** The p99 is normal within 1.2 times that before the case, or within the product's target. */
    static long computeMaxNormalMillis(long normalMillis) {
        return Math.max(TARGET_P99_MILLIS, normalMillis * 6 / 5);
    }

    void requireAttempts(int maxCount) {
        int newCount = getStatus().attempt() - initialStatus.attempt();
        requireAtMost("new attempts", status -> newCount, () -> maxCount);
    }

    /** Applies from now until the recovery. */
    void requireNoDeclinedCheckpoint() {
        int initialCount = context.ledger().getDeclinedCount();
        requireAtMost(
                "declined checkpoints", status -> (long) context.ledger().getDeclinedCount() - initialCount, () -> 0);
    }

    void requireNoWorkerIncident() {
        List<String> workerNames = getSystem().getNodeNames(Role.WORKER);
        requireAtMost(
                "workers excluded or lost",
                status -> status.incidents().stream()
                        .filter(incident ->
                                incident.epochMillis() >= startEpochMillis && workerNames.contains(incident.node()))
                        .count(),
                () -> 0);
    }

    CaseResult createResult(FaultCase faultCase, StatusResponse finalStatus) {
        long nowMillis = System.currentTimeMillis();
        return new CaseResult(
                faultCase,
                findLongestGapMillis(startEpochMillis, nowMillis),
                computeNormalP99Millis(),
                context.latencies().computeP99Millis(startEpochMillis, nowMillis),
                finalStatus.attempt() - initialStatus.attempt(),
                reportedNodes.entrySet().stream()
                        .map(entry -> entry.getKey() + " " + entry.getValue())
                        .toList(),
                requirements.stream()
                        .map(requirement -> requirement.apply(finalStatus))
                        .toList());
    }

    private void requireAtMost(String name, ToLongFunction<StatusResponse> measurement, LongSupplier limit) {
        requirements.add(status -> {
            long value = measurement.applyAsLong(status);
            long maxValue = limit.getAsLong();
            return new CaseResult.Requirement("%s: %d, at most %d".formatted(name, value, maxValue), value <= maxValue);
        });
    }

    private long findLongestGapMillis(long fromEpochMillis, long endEpochMillis) {
        return context.gaps().findLongestGapMillis(fromEpochMillis, endEpochMillis, System.currentTimeMillis());
    }

    private long computeNormalP99Millis() {
        // The fault also delays the events that are in flight when it starts.
        long endEpochMillis = startEpochMillis - 1000;
        return context.latencies().computeP99Millis(endEpochMillis - BASELINE_DURATION.toMillis(), endEpochMillis);
    }
}
