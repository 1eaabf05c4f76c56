package io.keylane.coordinator.leader;

import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.coordinator.CoordinatorSettings;
import io.keylane.coordinator.leader.context.LeaderContext;
import io.keylane.coordinator.planning.LoadHistory;
import io.keylane.coordinator.planning.LoadProfile;
import io.keylane.coordinator.planning.TaskLayout;
import io.keylane.coordinator.planning.WorkerPool;
import io.keylane.coordinator.state.Attempt;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.message.ControlMessage.AssignedPartition;
import io.keylane.protocol.message.ControlMessage.AssignedWorker;
import io.keylane.protocol.message.ControlMessage.LoadReport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the load reports of one job into profiles, and decides when the load alone justifies a new attempt.
 *
 * <p>A change costs a gap and all caches. So the busiest task must have been saturated, and the new layout clearly
 * better, in each recent period, or a hot partition must lag on a worker that it shares. A large job must also have had
 * a backlog in those periods. Each change that soon follows another doubles the wait for the next.
 */
final class LoadMonitor {
    private static final int MAX_BACKOFF_DOUBLING_COUNT = 5;

    /** With more workers, a task that keeps up delays far fewer records than a new attempt does. */
    private static final int MAX_WORKER_COUNT_WITHOUT_BACKLOG = 8;

    /** The reports of one worker. */
    private static final class Reports {
        @Nullable
        LoadReport periodStart;

        @Nullable
        LoadReport latest;

        double recordRate;
    }

    private final LeaderContext context;
    private final CoordinatorSettings.Balancing settings;
    private final List<Reports> workers = new ArrayList<>();
    private LoadHistory history = LoadHistory.EMPTY;
    private int attemptNumber;
    private int[] workerIndexesByTask = {};
    private int[] workerIndexesByKeyGroup = {};
    private long periodStartNanos;
    private long[] periodStartOffsets = {};
    private int attemptPeriodCount;
    private int saturatedPeriodCount;
    private int doublingCount;
    private Set<String> laggingWorkers = Set.of();

    /** The workers that have had a backlog in each sample of this period. */
    private final Set<String> periodLaggingWorkers = new HashSet<>();

    /** Once it is set, the history stays unchanged until the next attempt, whose layout it justifies. */
    private @Nullable String rebalanceCause;

    LoadMonitor(LeaderContext context) {
        this.context = context;
        this.settings = context.settings.balancing();
    }

    void handleReport(String workerName, LoadReport report, JobRecord job) {
        Attempt attempt = job.attempt();
        int workerIndex = attempt.findLane(workerName, report.incarnation(), report.isGuest());
        if (workerIndex < 0 || report.attempt() != attempt.number()) {
            return;
        }
        if (attemptNumber != attempt.number()) {
            beginAttempt(job);
        }
        checkLengths(report, workerIndex, attempt);
        if (report.isGuest()) {
            // LaneScheduler balances an attempt that has a guest.
            return;
        }
        Reports reports = workers.get(workerIndex);
        LoadReport previous = reports.latest;
        if (previous == null) {
            reports.periodStart = report;
        } else if (report.nanos() - previous.nanos() > 0) {
            reports.recordRate =
                    Arrays.stream(computeRecordRates(previous, report)).sum();
        } else {
            return;
        }
        reports.latest = report;
        if (settings.periodCount() > 0
                && rebalanceCause == null
                && context.clock.hasElapsed(periodStartNanos, settings.period())
                && workers.stream().allMatch(LoadMonitor::hasPeriodReports)) {
            finishPeriod(job);
        }
    }

    void setLaggingWorkers(Set<String> workerNames) {
        laggingWorkers = workerNames;
        periodLaggingWorkers.retainAll(workerNames);
    }

    /** Returns whether a worker with a cold JVM would delay the job. */
    boolean needsWarmUp(JobRecord job) {
        return workers.stream().mapToDouble(reports -> reports.recordRate).sum()
                >= settings.minWarmUpRate() * job.attempt().getTaskCount();
    }

    @Nullable
    String findRebalanceCause(JobRecord job) {
        return attemptNumber == job.attempt().number() ? rebalanceCause : null;
    }

    LoadHistory getHistory() {
        return history.profiles().size() < settings.periodCount() ? LoadHistory.EMPTY : history;
    }

    private void beginAttempt(JobRecord job) {
        Attempt attempt = job.attempt();
        attemptNumber = attempt.number();
        attemptPeriodCount = 0;
        saturatedPeriodCount = 0;
        rebalanceCause = null;
        workers.clear();
        workerIndexesByTask = new int[attempt.getTaskCount()];
        for (AssignedWorker worker : attempt.workers()) {
            Arrays.stream(worker.tasks()).forEach(task -> workerIndexesByTask[task] = workers.size());
            workers.add(new Reports());
        }
        workerIndexesByKeyGroup = Arrays.stream(attempt.keyGroupOwners())
                .map(task -> workerIndexesByTask[task])
                .toArray();
        List<SourcePosition> positions =
                attempt.partitions().stream().map(AssignedPartition::position).toList();
        history = new LoadHistory(
                positions, history.hasSamePartitions(positions) ? history.profiles() : List.of(), settings.minGain());
        periodStartNanos = context.clock.getNanos();
        periodStartOffsets = getOffsets(job, positions);
    }

    private void finishPeriod(JobRecord job) {
        Attempt attempt = job.attempt();
        double[] utilizations = new double[attempt.getTaskCount()];
        List<PrimitiveIterator.OfDouble> workerRates = new ArrayList<>();
        for (int workerIndex = 0; workerIndex < workers.size(); workerIndex++) {
            Reports reports = workers.get(workerIndex);
            LoadReport start = Objects.requireNonNull(reports.periodStart);
            LoadReport end = Objects.requireNonNull(reports.latest);
            int[] tasks = attempt.workers().get(workerIndex).tasks();
            for (int index = 0; index < tasks.length; index++) {
                utilizations[tasks[index]] =
                        (double) (end.busyNanos()[index] - start.busyNanos()[index]) / (end.nanos() - start.nanos());
            }
            workerRates.add(Arrays.stream(computeRecordRates(start, end)).iterator());
            reports.periodStart = end;
        }
        double[] recordRates = Arrays.stream(workerIndexesByKeyGroup)
                .mapToDouble(index -> workerRates.get(index).nextDouble())
                .toArray();
        long[] offsets = getOffsets(job, history.positions());
        long[] offsetDeltas = IntStream.range(0, offsets.length)
                .mapToLong(index -> offsets[index] - periodStartOffsets[index])
                .toArray();
        periodStartNanos = context.clock.getNanos();
        periodStartOffsets = offsets;
        addProfile(LoadProfile.fromMeasurements(recordRates, offsetDeltas), utilizations, attempt);
        periodLaggingWorkers.addAll(laggingWorkers);
    }

    private void addProfile(LoadProfile profile, double[] utilizations, Attempt attempt) {
        TaskLayout layout = TaskLayout.fromAttempt(attempt);
        List<LoadProfile> profiles = Stream.concat(Stream.of(profile), history.profiles().stream())
                .limit(settings.periodCount())
                .toList();
        history = new LoadHistory(history.positions(), profiles, settings.minGain());
        int busiestTask = profile.findBusiestTask(layout);
        boolean needsRelief = utilizations[busiestTask] >= settings.minUtilization()
                && (workers.size() <= MAX_WORKER_COUNT_WITHOUT_BACKLOG || !periodLaggingWorkers.isEmpty());
        saturatedPeriodCount = needsRelief ? saturatedPeriodCount + 1 : 0;
        int backoffPeriodCount = settings.periodCount() << doublingCount;
        if (++attemptPeriodCount > 2 * backoffPeriodCount) {
            doublingCount = 0;
        }
        boolean isSaturated = saturatedPeriodCount >= settings.periodCount();
        if (attemptPeriodCount < backoffPeriodCount || (!isSaturated && periodLaggingWorkers.isEmpty())) {
            return;
        }
        var pool = new WorkerPool(attempt.workers(), Map.of());
        TaskLayout candidate = history.planLayout(layout.keyGroupOwners().length, history.positions(), pool);
        String readerName = history.findRelievedReader(candidate, layout, pool);
        boolean isolatesPartition = readerName != null && periodLaggingWorkers.contains(readerName);
        if (isolatesPartition || (isSaturated && history.isBetter(candidate, layout))) {
            rebalanceCause = isolatesPartition
                    ? "a hot partition lags on worker '%s'".formatted(readerName)
                    : "task %d was busy for %.0f%% of the time".formatted(busiestTask, 100 * utilizations[busiestTask]);
            doublingCount = Math.min(doublingCount + 1, MAX_BACKOFF_DOUBLING_COUNT);
        }
    }

    private void checkLengths(LoadReport report, int workerIndex, Attempt attempt) {
        int taskCount = attempt.workers().get(workerIndex).tasks().length;
        long keyGroupCount = Arrays.stream(workerIndexesByKeyGroup)
                .filter(index -> index == workerIndex)
                .count();
        if (report.busyNanos().length != taskCount || report.recordCounts().length != keyGroupCount) {
            throw new MalformedBytesException("A load report has %d busyNanos and %d recordCounts, expected %d and %d"
                    .formatted(report.busyNanos().length, report.recordCounts().length, taskCount, keyGroupCount));
        }
    }

    /** Returns the committed offset of each of {@code partitions}. */
    private static long[] getOffsets(JobRecord job, List<SourcePosition> partitions) {
        Map<List<?>, Long> offsets = new HashMap<>();
        job.recoveryPoint()
                .positions()
                .forEach(position -> offsets.put(List.of(position.source(), position.partition()), position.offset()));
        return partitions.stream()
                .mapToLong(position -> offsets.getOrDefault(List.of(position.source(), position.partition()), 0L))
                .toArray();
    }

    private static boolean hasPeriodReports(Reports reports) {
        return reports.periodStart != null
                && reports.latest != null
                && reports.latest.nanos() != reports.periodStart.nanos();
    }

    private static double[] computeRecordRates(LoadReport start, LoadReport end) {
        double seconds = (end.nanos() - start.nanos()) / 1e9;
        return IntStream.range(0, end.recordCounts().length)
                .mapToDouble(index -> Math.max(0, end.recordCounts()[index] - start.recordCounts()[index]) / seconds)
                .toArray();
    }
}
