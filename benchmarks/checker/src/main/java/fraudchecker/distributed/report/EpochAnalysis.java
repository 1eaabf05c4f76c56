package fraudchecker.distributed.report;

import static fraudchecker.distributed.log.EpochEntry.PHASES;

import fraudchecker.distributed.log.EpochEntry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Follows a record that each lane reads at the same instant, for instants throughout an interval. That compares lanes whose epochs
 * are independent, and weighs a long epoch or a restart by its duration, as the latency of the records does.
 */
public final class EpochAnalysis {
    /** A prime, so that the instants do not follow a checkpoint interval. */
    private static final int INSTANT_SPACING_MS = 23;

    /** The lanes of one restart begin within this time. */
    private static final int RESTART_SPREAD_MS = 3000;

    /** Step 0 is the trigger that closes the record's epoch. The others are the phases. */
    static final List<String> STEPS =
            Stream.concat(Stream.of("epoch close"), PHASES.stream()).toList();

    private static final int LAST_STEP = STEPS.size() - 1;

    /** A record that is read {@code waitMs} before the trigger of {@code epoch}. */
    private record Passage(EpochEntry epoch, long waitMs) {
        double getEndMs(int step) {
            return (double) waitMs + (step == 0 ? 0 : epoch.endMs().get(step - 1));
        }

        double getDurationMs(int step) {
            return step == 0 ? (double) waitMs : epoch.getDurationMs(step - 1);
        }
    }

    /** @param lastShare the share of the instants whose records this worker publishes last */
    public record WorkerTimes(String host, List<Double> meanMsByStep, double lastShare) {
        public double getTotalMs() {
            return meanMsByStep.stream().mapToDouble(Double::doubleValue).sum();
        }
    }

    private final List<EpochEntry> entries;
    private final long startMs;
    private final long endMs;
    private final List<List<Passage>> passagesByInstant = new ArrayList<>();

    /** {@code entries} may extend beyond the interval. */
    public EpochAnalysis(List<EpochEntry> entries, long startMs, long endMs) {
        this.entries = entries;
        this.startMs = startMs;
        this.endMs = endMs;
        Map<Integer, NavigableMap<Long, EpochEntry>> epochsByLane = new TreeMap<>();
        entries.forEach(entry -> epochsByLane
                .computeIfAbsent(entry.lane(), lane -> new TreeMap<>())
                .putIfAbsent(entry.triggerMs(), entry));
        for (long instantMs = startMs; instantMs < endMs; instantMs += INSTANT_SPACING_MS) {
            List<Passage> passages = new ArrayList<>();
            for (var epochs : epochsByLane.values()) {
                var next = epochs.higherEntry(instantMs);
                if (next != null && epochs.firstKey() <= instantMs) {
                    passages.add(new Passage(next.getValue(), next.getKey() - instantMs));
                }
            }
            if (!passages.isEmpty()) {
                passagesByInstant.add(passages);
            }
        }
    }

    /** Returns the rows of the report by their labels, or none if no lane has an epoch in the interval. */
    public Map<String, String> formatRows() {
        Map<String, String> rows = new LinkedHashMap<>();
        if (passagesByInstant.isEmpty()) {
            return rows;
        }
        rows.put("Starts of lanes", formatStarts());
        long epochCount = entries.stream()
                .filter(entry -> containsTime(entry.triggerMs()))
                .count();
        rows.put(
                "Lanes; epochs per second and lane",
                passagesByInstant.get(0).size() + "; "
                        + Quantiles.formatNumber(1000.0
                                * epochCount
                                / (endMs - startMs)
                                / passagesByInstant.get(0).size()));
        rows.put("From the read, ms until the end of", "on half / 90% / all lanes, at the median instant");
        for (int step = 0; step < STEPS.size(); step++) {
            rows.put("  " + STEPS.get(step), formatLaneQuantiles(step));
        }
        rows.put(
                "The long tail, from 90% to the last, ms",
                Quantiles.formatNumber(computeLaneQuantile(LAST_STEP, 1) - computeLaneQuantile(LAST_STEP, 0.9)));
        rows.put("One record's ms in each phase", "p50 / p90 / p99");
        for (int step = 0; step < STEPS.size(); step++) {
            rows.put(
                    "  in " + STEPS.get(step), computeDurations(STEPS.get(step)).formatValues(0.5, 0.9, 0.99));
        }
        rows.put("  from the read to the publication", computeTotals().formatValues(0.5, 0.9, 0.99));
        return rows;
    }

    /** Returns the time that records spend in one of {@link EpochEntry#PHASES}. */
    public Quantiles computeDurations(String stepName) {
        int step = STEPS.indexOf(stepName);
        return computeQuantiles(passage -> passage.getDurationMs(step));
    }

    /** Returns the time from the read to the publication. */
    public Quantiles computeTotals() {
        return computeQuantiles(passage -> passage.getEndMs(LAST_STEP));
    }

    /** Returns the slowest worker first. */
    public List<WorkerTimes> listWorkers() {
        Map<String, Long> lastCounts = passagesByInstant.stream()
                .map(passages -> passages.stream()
                        .max(Comparator.comparingDouble(passage -> passage.getEndMs(LAST_STEP)))
                        .orElseThrow())
                .collect(Collectors.groupingBy(passage -> passage.epoch().host(), Collectors.counting()));
        return streamPassages()
                .collect(Collectors.groupingBy(passage -> passage.epoch().host()))
                .entrySet()
                .stream()
                .map(host -> new WorkerTimes(
                        host.getKey(),
                        IntStream.range(0, STEPS.size())
                                .mapToObj(step -> host.getValue().stream()
                                        .collect(Collectors.averagingDouble(passage -> passage.getDurationMs(step))))
                                .toList(),
                        (double) lastCounts.getOrDefault(host.getKey(), 0L) / passagesByInstant.size()))
                .sorted(Comparator.comparingDouble(WorkerTimes::getTotalMs)
                        .reversed()
                        .thenComparing(WorkerTimes::host))
                .toList();
    }

    /** Returns the number of lanes that have started on a worker within the interval, by the time of the first of them. */
    public NavigableMap<Long, Integer> countStarts() {
        Map<List<Object>, Long> firstTriggersMs = new HashMap<>();
        entries.forEach(entry -> firstTriggersMs.merge(
                List.of(entry.host(), entry.attempt(), entry.lane()), entry.triggerMs(), Math::min));
        NavigableMap<Long, Integer> counts = new TreeMap<>();
        firstTriggersMs.values().stream()
                .filter(this::containsTime)
                .sorted()
                .forEach(timeMs -> counts.merge(
                        !counts.isEmpty() && timeMs - counts.lastKey() < RESTART_SPREAD_MS ? counts.lastKey() : timeMs,
                        1,
                        Integer::sum));
        return counts;
    }

    private String formatStarts() {
        String starts = countStarts().entrySet().stream()
                .map(start -> "%d in second %d".formatted(start.getValue(), (start.getKey() - startMs) / 1000))
                .collect(Collectors.joining("; "));
        return starts.isEmpty() ? "none" : starts;
    }

    private String formatLaneQuantiles(int step) {
        return Stream.of(0.5, 0.9, 1.0)
                .map(fraction -> Quantiles.formatNumber(computeLaneQuantile(step, fraction)))
                .collect(Collectors.joining(" / "));
    }

    private double computeLaneQuantile(int step, double fraction) {
        return new Quantiles(passagesByInstant.stream().mapToDouble(passages -> new Quantiles(
                                passages.stream().mapToDouble(passage -> passage.getEndMs(step)))
                        .getValue(fraction)))
                .getValue(0.5);
    }

    private Quantiles computeQuantiles(ToDoubleFunction<Passage> figure) {
        return new Quantiles(streamPassages().mapToDouble(figure));
    }

    private Stream<Passage> streamPassages() {
        return passagesByInstant.stream().flatMap(List::stream);
    }

    private boolean containsTime(long timeMs) {
        return timeMs >= startMs && timeMs < endMs;
    }
}
