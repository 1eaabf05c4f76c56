package io.keylane.simulation.fullsize;

import static fraudchecker.distributed.report.Quantiles.formatNumber;

import fraudchecker.distributed.log.EpochEntry;
import fraudchecker.distributed.report.EpochAnalysis;
import fraudchecker.distributed.report.Quantiles;
import fraudchecker.distributed.report.TimeTable;
import io.keylane.engine.worker.EpochTrace;
import io.keylane.protocol.testing.SimulatedNode;
import io.keylane.simulation.fullsize.PaymentTopic.Payment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Runs a {@link FullSizeCluster} under load until each payment has its score, and says where the measured time went. */
final class FullSizeRun {
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(1);
    private static final int SLOW_WORKER_COUNT = 6;

    final EpochAnalysis epochs;

    /** The share of the measured time in which the leader's main loop handled messages. */
    final double leaderUtilization;

    private final FullSizeOptions options;
    private final FullSizeCluster cluster;
    private final IdentityHashMap<Object, Double> waitSecondsByMeter = new IdentityHashMap<>();
    private final Map<String, Double> waitSecondsByCause = new TreeMap<>();
    private final Map<String, String> messageRows = new LinkedHashMap<>();
    private final long startNanos;

    FullSizeRun(FullSizeOptions options) {
        this.options = options;
        cluster = new FullSizeCluster(options);
        int loadSeconds = options.warmUpSeconds + options.measuredSeconds;
        if (options.hasStalls) {
            cluster.scheduleStalls(loadSeconds);
        }
        // The load outlasts the interval, so that its last records meet the same load as the others.
        cluster.payments.startLoad(Duration.ofSeconds(loadSeconds).plusMillis(300));
        if (options.printsProgress) {
            printProgress(0, 0);
        }
        cluster.simulation.runFor(Duration.ofSeconds(options.warmUpSeconds));
        startNanos = cluster.simulation.getNanos();
        runMeasuredSeconds();
        leaderUtilization = cluster.getLeader().messageCpuNanos / 1e9 / options.measuredSeconds;
        addMessageRows();
        cluster.simulation.runFor(Duration.ofMillis(400));
        cluster.simulation.runUntil(
                () -> cluster.scores.visibleScores.size() == cluster.payments.getPaymentCount(), CATCH_UP_TIMEOUT);
        long startMillis = SimulatedNode.START_EPOCH_MILLIS + startNanos / 1_000_000;
        epochs = new EpochAnalysis(listEpochs(), startMillis, startMillis + 1000L * options.measuredSeconds);
    }

    /** Returns the latencies of the selected payments that were scheduled in the measured time. */
    Quantiles computeLatencies(Predicate<Payment> isSelected) {
        long endNanos = startNanos + Duration.ofSeconds(options.measuredSeconds).toNanos();
        return new Quantiles(cluster.scores.visibleScores.stream()
                .filter(score -> score.payment().scheduledNanos() >= startNanos
                        && score.payment().scheduledNanos() < endNanos)
                .filter(score -> isSelected.test(score.payment()))
                .mapToDouble(ScoreTopic.VisibleScore::getLatencyMillis));
    }

    /** Returns how long the average source has waited for {@code cause} in the measured time. */
    double getWaitSeconds(String cause) {
        double totalSeconds = waitSecondsByCause.values().stream()
                .mapToDouble(Double::doubleValue)
                .sum();
        return options.measuredSeconds * waitSecondsByCause.getOrDefault(cause, 0.0) / totalSeconds;
    }

    String formatTable() {
        Map<String, String> rows = new LinkedHashMap<>();
        rows.put(
                "All scores, p50 / p99 / p99.9 / max ms",
                computeLatencies(payment -> true).formatValues(0.5, 0.99, 0.999, 1));
        rows.put(
                "  the hot card",
                computeLatencies(payment -> payment.card().equals(PaymentTopic.HOT_KEY))
                        .formatValues(0.5, 0.99, 0.999, 1));
        rows.putAll(epochs.formatRows());
        rows.put(
                "The slowest workers, mean ms in each phase",
                epochs.listWorkers().stream()
                        .limit(SLOW_WORKER_COUNT)
                        .map(worker -> worker.host() + " "
                                + worker.meanMsByStep().stream()
                                        .map(Math::round)
                                        .toList())
                        .collect(Collectors.joining("; ")));
        rows.put(
                "A source's seconds of waiting for",
                formatLargest(waitSecondsByCause.keySet().stream()
                        .collect(Collectors.toMap(cause -> cause, this::getWaitSeconds))));
        rows.putAll(messageRows);
        return TimeTable.formatMarkdown(
                "%d simulated workers, %d s, %s"
                        .formatted(options.workerCount, options.measuredSeconds, options.settings),
                rows);
    }

    private void printProgress(int second, int previousCount) {
        List<ScoreTopic.VisibleScore> scores = cluster.scores.visibleScores;
        int count = scores.size();
        System.err.printf(
                "Second %d: %d of %d payments scored, p50 / p99 %s ms. %s%n",
                second,
                count,
                cluster.payments.getPaymentCount(),
                new Quantiles(scores.subList(previousCount, count).stream()
                                .mapToDouble(ScoreTopic.VisibleScore::getLatencyMillis))
                        .formatValues(0.5, 0.99),
                cluster.getStatus().diagnosis());
        cluster.simulation.schedule(Duration.ofSeconds(1).toNanos(), () -> printProgress(second + 1, count));
    }

    private void runMeasuredSeconds() {
        sampleWaits();
        waitSecondsByCause.clear();
        Arrays.stream(MachineRole.values())
                .forEach(role -> cluster.listMachines(role).forEach(Machine::resetCounters));
        for (int second = 0; second < options.measuredSeconds; second++) {
            if (second == options.failureSecond) {
                cluster.payments.failNextPoll();
            }
            if (second == options.killSecond) {
                cluster.workers.get(0).machine().node.crash();
            }
            for (long count = Duration.ofSeconds(1).dividedBy(SAMPLE_INTERVAL); count > 0; count--) {
                cluster.simulation.runFor(SAMPLE_INTERVAL);
                sampleWaits();
            }
        }
    }

    /** The meters of a task end with it. */
    private void sampleWaits() {
        cluster.workers.stream()
                .filter(process -> !process.machine().node.isCrashed())
                .flatMap(process ->
                        process.meters().find("keylane.task.source.wait.seconds").functionCounters().stream())
                .forEach(meter -> {
                    waitSecondsByCause.merge(
                            meter.getId().getTag("cause"),
                            meter.count() - waitSecondsByMeter.getOrDefault(meter, 0.0),
                            Double::sum);
                    waitSecondsByMeter.put(meter, meter.count());
                });
    }

    private void addMessageRows() {
        Machine leader = cluster.getLeader();
        addMessageRows("The leader's", List.of(leader));
        addMessageRows("A worker's", cluster.listMachines(MachineRole.WORKER));
        addMessageRows("A storage node's", cluster.listMachines(MachineRole.STORAGE));
    }

    private void addMessageRows(String owner, List<Machine> machines) {
        double seconds = (double) options.measuredSeconds * machines.size();
        Map<String, Double> ratesByKind = new TreeMap<>();
        machines.forEach(machine -> machine.sentCountsByKind.forEach(
                (kind, count) -> ratesByKind.merge(kind, count / seconds, Double::sum)));
        messageRows.put(
                owner + " messages/s: sent; received",
                "%s; %s, in %s%% of the main loop's time"
                        .formatted(
                                formatNumber(ratesByKind.values().stream()
                                        .mapToDouble(Double::doubleValue)
                                        .sum()),
                                formatNumber(machines.stream()
                                                .mapToLong(machine -> machine.receivedCount)
                                                .sum()
                                        / seconds),
                                formatNumber(machines.stream()
                                                .mapToLong(machine -> machine.messageCpuNanos)
                                                .sum()
                                        / 1e7
                                        / seconds)));
        messageRows.put("  " + machines.get(0).role.getLabel() + ": sent kinds", formatLargest(ratesByKind));
    }

    private List<EpochEntry> listEpochs() {
        List<EpochEntry> entries = new ArrayList<>();
        for (FullSizeCluster.WorkerProcess process : cluster.workers) {
            for (EpochTrace.Entry entry : process.worker().getEpochTrace().listEntries(0)) {
                List<Integer> endMillis = Arrays.stream(EpochTrace.Phase.values())
                        .skip(1)
                        .map(phase -> (int) (entry.getEndMicros(phase) / 1000))
                        .toList();
                entries.add(new EpochEntry(
                        process.machine().getEndpoint().name(),
                        entry.attempt(),
                        entry.laneIndex(),
                        entry.triggerEpochMillis(),
                        endMillis));
            }
        }
        return entries;
    }

    private static String formatLargest(Map<String, Double> values) {
        return Quantiles.formatLargest(values, name -> "");
    }
}
