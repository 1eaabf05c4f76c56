package fraudchecker.watch;

import fraudchecker.produce.Manifest;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** Accumulates the score batches of all consumer threads. */
final class Measurements {
    private record Window(LatencyWindow range, Histogram latencies) {}

    final Timeline timeline;
    final PartitionGaps partitionGaps;
    final LatencyHistograms latencies = new LatencyHistograms(3);

    /** Excludes the events scheduled in the first and last 10% of the phase. */
    final LatencyHistograms steadyLatencies = new LatencyHistograms(3);

    final LatencyGroups steadyGroups;
    final List<ProgressCurve.Arrival> arrivals = new ArrayList<>();

    private final Manifest manifest;
    private final List<Window> windows;
    private volatile long eventCount;
    private volatile long lastProgressEpochMicros;

    Measurements(Manifest manifest, long startEpochMicros, WatchSettings settings) {
        this.manifest = manifest;
        this.steadyGroups = new LatencyGroups(
                manifest.workload(), manifest.scoreStartOffsets().size(), settings.taskCount());
        this.windows = settings.latencyWindows().stream()
                .map(range -> new Window(range, new Histogram(3)))
                .toList();
        this.timeline = new Timeline(startEpochMicros);
        this.partitionGaps = new PartitionGaps(manifest.scoreStartOffsets().size());
        this.lastProgressEpochMicros = startEpochMicros;
    }

    synchronized void addBatch(ScoreBatch batch) {
        lastProgressEpochMicros = Math.max(lastProgressEpochMicros, batch.epochMicros());
        if (batch.getEventCount() == 0) {
            return;
        }
        eventCount += batch.getEventCount();
        partitionGaps.addArrival(batch.partition(), batch.epochMicros());
        arrivals.add(new ProgressCurve.Arrival(batch.epochMicros(), batch.getEventCount()));
        Timeline.Row row = timeline.getRow(batch.epochMicros());
        row.eventCount += batch.getEventCount();
        row.hotCardEventCount += batch.hotCardIndexes().size();
        if (manifest.rate() > 0) {
            addLatencies(row, batch, true);
            addLatencies(row, batch, false);
        }
    }

    long getEventCount() {
        return eventCount;
    }

    /** Returns the time of the last score of any phase, or the start time. */
    long getLastProgressEpochMicros() {
        return lastProgressEpochMicros;
    }

    boolean isComplete() {
        return eventCount >= manifest.validEventCount();
    }

    /** Returns the latencies of all cards in each window that has a score, by its range. */
    Map<String, WatchReport.Percentiles> summarizeWindows() {
        Map<String, Histogram> histograms = new LinkedHashMap<>();
        windows.forEach(window -> histograms.put(window.range().formatRange(), window.latencies()));
        return LatencyHistograms.summarizeHistograms(histograms);
    }

    private void addLatencies(Timeline.Row row, ScoreBatch batch, boolean isHotCard) {
        LongList eventIndexes = isHotCard ? batch.hotCardIndexes() : batch.otherCardIndexes();
        for (int position = 0; position < eventIndexes.size(); position++) {
            long eventIndex = eventIndexes.getLong(position);
            long latencyMicros = manifest.computeLatencyMicros(eventIndex, batch.epochMicros());
            latencies.addLatency(isHotCard, latencyMicros);
            row.latencies.addLatency(isHotCard, latencyMicros);
            if (manifest.isInSteadyState(eventIndex)) {
                steadyLatencies.addLatency(isHotCard, latencyMicros);
                if (!isHotCard) {
                    steadyGroups.addLatency(
                            eventIndex, batch.otherCardLocations().get(position), latencyMicros);
                }
            }
            for (Window window : windows) {
                if (window.range()
                        .containsOffset(manifest.getScheduledEpochMicros(eventIndex) - manifest.startEpochMicros())) {
                    window.latencies().recordValue(latencyMicros);
                }
            }
        }
    }
}
