package fraudchecker.watch;

import fraudchecker.produce.Manifest;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;

/** Accumulates the score batches of all consumer threads. */
final class Measurements {
    final Timeline timeline;
    final PartitionGaps partitionGaps;
    final LatencyHistograms latencies = new LatencyHistograms(3);

    /** Excludes the events scheduled in the first and last 10% of the phase. */
    final LatencyHistograms steadyLatencies = new LatencyHistograms(3);

    final List<ProgressCurve.Arrival> arrivals = new ArrayList<>();

    private final Manifest manifest;
    private volatile long eventCount;
    private volatile long lastProgressEpochMicros;

    Measurements(Manifest manifest, long startEpochMicros) {
        this.manifest = manifest;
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
            addLatencies(row, batch.epochMicros(), true, batch.hotCardIndexes());
            addLatencies(row, batch.epochMicros(), false, batch.otherCardIndexes());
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

    private void addLatencies(Timeline.Row row, long visibleEpochMicros, boolean isHotCard, LongList eventIndexes) {
        long trimmedCount = (manifest.endIndex() - manifest.startIndex()) / 10;
        for (int position = 0; position < eventIndexes.size(); position++) {
            long eventIndex = eventIndexes.getLong(position);
            long latencyMicros = Math.max(0, visibleEpochMicros - manifest.getScheduledEpochMicros(eventIndex));
            latencies.addLatency(isHotCard, latencyMicros);
            row.latencies.addLatency(isHotCard, latencyMicros);
            if (eventIndex >= manifest.startIndex() + trimmedCount && eventIndex < manifest.endIndex() - trimmedCount) {
                steadyLatencies.addLatency(isHotCard, latencyMicros);
            }
        }
    }
}
