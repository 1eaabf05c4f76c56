package io.keylane.engine.worker;

import io.keylane.engine.staging.EpochStager;
import io.keylane.protocol.GraphVertex;
import io.keylane.protocol.KeyReport;
import io.keylane.protocol.Measurements;
import io.keylane.protocol.message.ControlMessage.WorkerStatistics;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Timer;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Condenses a worker's meters into the figures that the status and the dashboard show. Thread ownership: the main loop. */
final class StatisticsSampler {
    static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final int MAX_KEY_COUNT = 10;

    /** What one counter, timer or loop has accumulated. */
    private record Total(double count, double nanos) {
        static final Total ZERO = new Total(0, 0);
    }

    private final WorkerContext context;
    private final List<GraphVertex> graph;

    /** Keyed by identity: a task that starts again has new meters with the same ids, which count from 0. */
    private IdentityHashMap<Object, Total> totals = new IdentityHashMap<>();

    private IdentityHashMap<Object, Total> previousTotals = new IdentityHashMap<>();
    private long sampleNanos;

    StatisticsSampler(WorkerContext context) {
        this.context = context;
        this.graph = GraphVertex.describeGraph(context.job().graphs().get(0));
        this.sampleNanos = context.environment().getMainLoop().getNanos();
    }

    /**
     * Returns the figures since the previous call.
     *
     * @param lanes the running attempts: that of the worker, and that of its guest
     */
    WorkerStatistics takeSample(List<Attempt> lanes) {
        long nowNanos = context.environment().getMainLoop().getNanos();
        double elapsedNanos = (double) Math.max(1, nowNanos - sampleNanos);
        sampleNanos = nowNanos;
        previousTotals = totals;
        totals = new IdentityHashMap<>();
        double recordCount = context.registry().find("keylane.task.source.records").functionCounters().stream()
                .mapToDouble(counter ->
                        takeIncrease(counter, new Total(counter.count(), 0)).count())
                .sum();
        double busyNanos = lanes.stream()
                .flatMap(lane -> lane.getContext().taskLoops().stream())
                .mapToDouble(this::takeBusyNanos)
                .max()
                .orElse(0);
        boolean hasLag = context.registry().find("keylane.task.source.lag").gauges().stream()
                .anyMatch(gauge -> gauge.value() >= 0);
        var measurements = new Measurements(
                Math.round(recordCount * 1e9 / elapsedNanos),
                hasLag ? sumGauges("keylane.task.source.lag") : -1,
                takeMeanMillis(
                        context.registry().find("keylane.task.read.latency").timers()),
                sumGauges("keylane.task.reads.in.flight"),
                sumGauges("keylane.task.calls.in.flight"),
                sumGauges("keylane.task.records.pending"),
                sumGauges("keylane.task.records.blocked"),
                Math.min(1, busyNanos / elapsedNanos));
        return new WorkerStatistics(
                context.job().name(),
                graph,
                measurements,
                lanes.stream()
                        .flatMap(lane -> lane.reporter.getKeyReports().stream())
                        .sorted(KeyReport.BY_SEVERITY)
                        .limit(MAX_KEY_COUNT)
                        .toList(),
                context.job().graphs().get(0).getMaxEventTimeLeadMillis(),
                sampleStagingMillis(),
                context.trace().takeLatency());
    }

    private Map<String, Double> sampleStagingMillis() {
        Map<String, Double> millisByNode = new TreeMap<>();
        for (Timer latency : context.registry().find(EpochStager.LATENCY_METER).timers()) {
            String nodeName = String.valueOf(latency.getId().getTag(EpochStager.NODE_TAG));
            millisByNode.put(nodeName, takeMeanMillis(List.of(latency)));
        }
        millisByNode.values().removeIf(millis -> millis == 0);
        return millisByNode;
    }

    /** Returns 0 if {@code timers} have recorded nothing since the previous sample. */
    private double takeMeanMillis(Collection<Timer> timers) {
        double count = 0;
        double nanos = 0;
        for (Timer timer : timers) {
            Total increase =
                    takeIncrease(timer, new Total((double) timer.count(), timer.totalTime(TimeUnit.NANOSECONDS)));
            count += increase.count();
            nanos += increase.nanos();
        }
        return count == 0 ? 0 : nanos / count / 1e6;
    }

    /** A loop outlives its attempts, so its first total is only a baseline. */
    private double takeBusyNanos(TimedLoop loop) {
        Total increase = takeIncrease(loop, new Total(0, (double) loop.getBusyNanos()));
        return previousTotals.containsKey(loop) ? increase.nanos() : 0;
    }

    private long sumGauges(String name) {
        return (long) context.registry().find(name).gauges().stream()
                .mapToDouble(Gauge::value)
                .filter(value -> value > 0)
                .sum();
    }

    private Total takeIncrease(Object meter, Total total) {
        totals.put(meter, total);
        Total previous = previousTotals.getOrDefault(meter, Total.ZERO);
        return new Total(total.count() - previous.count(), total.nanos() - previous.nanos());
    }
}
