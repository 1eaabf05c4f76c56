package io.keylane.engine.worker;

import io.keylane.engine.staging.EpochStager;
import io.keylane.protocol.GraphVertex;
import io.keylane.protocol.KeyReport;
import io.keylane.protocol.Measurements;
import io.keylane.protocol.message.ControlMessage.WorkerStatistics;
import io.micrometer.core.instrument.Measurement;
import io.micrometer.core.instrument.Timer;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.StreamSupport;

/** Condenses a worker's meters into the figures that the status and the dashboard show. Thread ownership: the main loop. */
final class StatisticsSampler {
    static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final int MAX_KEY_COUNT = 10;

    private final WorkerContext context;
    private final List<GraphVertex> graph;
    private final Map<String, Double> previousTotals = new HashMap<>();

    StatisticsSampler(WorkerContext context) {
        this.context = context;
        this.graph = GraphVertex.describeGraph(context.job().graphs().get(0));
    }

    /** Returns the figures since the previous call. */
    WorkerStatistics takeSample(List<KeyReport> keys) {
        double elapsedNanos = Math.max(1, takeIncrease("nanos", (double)
                context.environment().getMainLoop().getNanos()));
        double recordCount = takeIncrease("records", (double) sumMeters("keylane.task.source.records"));
        double busyNanos = 0;
        for (int slot = 0; slot < context.taskLoops().size(); slot++) {
            busyNanos = Math.max(busyNanos, takeIncrease("slot " + slot, (double)
                    context.taskLoops().get(slot).getBusyNanos()));
        }
        boolean hasLag = context.registry().find("keylane.task.source.lag").gauges().stream()
                .anyMatch(gauge -> gauge.value() >= 0);
        var measurements = new Measurements(
                Math.round(recordCount * 1e9 / elapsedNanos),
                hasLag ? sumMeters("keylane.task.source.lag") : -1,
                takeMeanMillis(
                        "read",
                        context.registry().find("keylane.task.read.latency").timers()),
                sumMeters("keylane.task.reads.in.flight"),
                sumMeters("keylane.task.calls.in.flight"),
                sumMeters("keylane.task.records.pending"),
                sumMeters("keylane.task.records.blocked"),
                Math.min(1, busyNanos / elapsedNanos));
        return new WorkerStatistics(
                context.job().name(),
                graph,
                measurements,
                keys.stream().sorted(KeyReport.BY_SEVERITY).limit(MAX_KEY_COUNT).toList(),
                context.job().graphs().get(0).getMaxEventTimeLeadMillis(),
                sampleStagingMillis());
    }

    private Map<String, Double> sampleStagingMillis() {
        Map<String, Double> millisByNode = new TreeMap<>();
        for (Timer latency : context.registry().find(EpochStager.LATENCY_METER).timers()) {
            String nodeName = String.valueOf(latency.getId().getTag(EpochStager.NODE_TAG));
            millisByNode.put(nodeName, takeMeanMillis("staging on " + nodeName, List.of(latency)));
        }
        millisByNode.values().removeIf(millis -> millis == 0);
        return millisByNode;
    }

    /** Returns 0 if {@code timers} have recorded nothing since the previous call for {@code name}. */
    private double takeMeanMillis(String name, Collection<Timer> timers) {
        double count = takeIncrease(
                name + " count",
                timers.stream().mapToDouble(timer -> (double) timer.count()).sum());
        double millis = takeIncrease(
                name + " time",
                timers.stream()
                        .mapToDouble(timer -> timer.totalTime(TimeUnit.MILLISECONDS))
                        .sum());
        return count == 0 ? 0 : millis / count;
    }

    private long sumMeters(String name) {
        return (long) context.registry().find(name).meters().stream()
                .flatMap(meter -> StreamSupport.stream(meter.measure().spliterator(), false))
                .mapToDouble(Measurement::getValue)
                .filter(value -> value > 0)
                .sum();
    }

    /** Task meters start again at 0 with each attempt. */
    private double takeIncrease(String name, double total) {
        Double previous = previousTotals.put(name, total);
        if (previous == null) {
            return 0;
        }
        return total >= previous ? total - previous : total;
    }
}
