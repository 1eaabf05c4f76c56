package io.keylane.coordinator.monitoring;

import io.keylane.coordinator.admin.TaskStatus;
import io.keylane.coordinator.state.Attempt;
import io.keylane.protocol.message.ControlMessage.AssignedWorker;
import io.keylane.protocol.message.ControlMessage.LoadReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The load of each task between the two latest reports of its lane. */
final class TaskLoads {
    private record Lane(String workerName, long incarnation, boolean isGuest) {}

    /** {@code receiptNanos} is the leader's time of {@code end}. */
    private record Period(LoadReport start, LoadReport end, long receiptNanos) {}

    private final Map<Lane, Period> periodsByLane = new HashMap<>();

    /** {@code report} must match the layout of its attempt. */
    void handleReport(String workerName, LoadReport report, long nowNanos) {
        var lane = new Lane(workerName, report.incarnation(), report.isGuest());
        Period previous = periodsByLane.get(lane);
        periodsByLane.put(
                lane,
                new Period(
                        previous != null && previous.end().attempt() == report.attempt() ? previous.end() : report,
                        report,
                        nowNanos));
    }

    void removeReportsBefore(long nanos) {
        periodsByLane.values().removeIf(period -> period.receiptNanos() - nanos < 0);
    }

    /** {@code memberNames} are the workers whose process in {@code attempt} is alive. */
    List<TaskStatus> listBusiestTasks(Attempt attempt, Set<String> memberNames, int limit) {
        List<TaskStatus> tasks = new ArrayList<>();
        for (int index = 0; index < attempt.workers().size(); index++) {
            AssignedWorker worker = attempt.workers().get(index);
            Period period =
                    periodsByLane.get(new Lane(worker.endpoint().name(), worker.incarnation(), attempt.isGuest(index)));
            if (period != null
                    && memberNames.contains(worker.endpoint().name())
                    && period.end().attempt() == attempt.number()
                    && period.end().nanos() - period.start().nanos() > 0) {
                addTasks(worker, period, attempt.keyGroupOwners(), tasks);
            }
        }
        return tasks.stream()
                .sorted(Comparator.comparingDouble(TaskStatus::busyFraction)
                        .thenComparingLong(TaskStatus::recordsPerSecond)
                        .reversed())
                .limit(limit)
                .toList();
    }

    private static void addTasks(AssignedWorker worker, Period period, int[] keyGroupOwners, List<TaskStatus> tasks) {
        Map<Integer, Long> recordCountsByTask = new HashMap<>();
        for (int task : worker.tasks()) {
            recordCountsByTask.put(task, 0L);
        }
        int reportIndex = 0;
        for (int owner : keyGroupOwners) {
            if (recordCountsByTask.containsKey(owner)) {
                recordCountsByTask.merge(
                        owner,
                        period.end().recordCounts()[reportIndex]
                                - period.start().recordCounts()[reportIndex],
                        Long::sum);
                reportIndex++;
            }
        }
        double elapsedNanos = (double) (period.end().nanos() - period.start().nanos());
        for (int index = 0; index < worker.tasks().length; index++) {
            int task = worker.tasks()[index];
            long busyNanos = period.end().busyNanos()[index] - period.start().busyNanos()[index];
            tasks.add(new TaskStatus(
                    task,
                    worker.endpoint().name(),
                    Math.round(recordCountsByTask.getOrDefault(task, 0L) * 1e9 / elapsedNanos),
                    Math.min(1, busyNanos / elapsedNanos)));
        }
    }
}
