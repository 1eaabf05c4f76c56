package fraudchecker.distributed.report;

import static org.assertj.core.api.Assertions.assertThat;

import fraudchecker.distributed.log.HostEntry;
import fraudchecker.distributed.log.Share;
import fraudchecker.distributed.log.WatchEntry;
import fraudchecker.watch.LatencyHistograms;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class IntervalSummaryTest {
    @Test
    void sumsCpuTimeOverHostsAndMergesPercentiles() {
        List<HostEntry> hosts = List.of(
                new HostEntry(
                        "a",
                        "compute",
                        0,
                        Map.of("sent_bytes", 600L),
                        Map.of("worker", 1500L, "sample", 900L),
                        Map.of()),
                new HostEntry("a", "compute", 1, Map.of("sent_bytes", 200L), Map.of("worker", 500L), Map.of()),
                new HostEntry(
                        "b",
                        "compute",
                        0,
                        Map.of("sent_bytes", 100L),
                        Map.of("worker", 1000L, "storage", 1000L),
                        Map.of()),
                new HostEntry("c", "kafka", 0, Map.of(), Map.of("broker", 4000L), Map.of()));

        IntervalSummary summary = IntervalSummary.summarizeEntries(
                2,
                List.of(
                        createEntry(0, 490, 10_000, 7),
                        createEntry(1, 480, 10_000, 7),
                        createEntry(2, 10, 10_000, 7),
                        createEntry(2, 20, 500_000, 90)),
                hosts);

        assertThat(summary.eventsPerSecond()).isEqualTo(500);
        assertThat(summary.latencyMs().otherCards().p50()).isBetween(10.0, 10.1);
        assertThat(summary.latencyMs().otherCards().p99()).isBetween(500.0, 505.0);
        assertThat(summary.partitionLatencyMs().get(2).count()).isEqualTo(30);
        assertThat(summary.selectPartitionP99(0.5)).isBetween(10.0, 10.1);
        assertThat(summary.selectPartitionP99(1)).isBetween(500.0, 505.0);
        assertThat(summary.longestPartitionGapMs()).isEqualTo(90);
        assertThat(summary.processCores()).containsEntry("worker", 1.5).containsEntry("broker", 2.0);
        assertThat(summary.eventsPerCpuSecond()).isEqualTo(250);
        assertThat(summary.hosts().get("compute"))
                .isEqualTo(new IntervalSummary.HostUsage(2, Map.of("sent_bytes", 450L), Map.of("sent_bytes", 400L)));
    }

    private static WatchEntry createEntry(int partition, int eventCount, long latencyMicros, long gapMs) {
        LatencyHistograms latencies = new LatencyHistograms(2);
        latencies.otherCards().recordValueWithCount(latencyMicros, eventCount);
        return new WatchEntry(
                new Share(0, 1),
                0,
                List.of(),
                gapMs,
                WatchEntry.encodeLatencies(latencies),
                Map.of(partition, WatchEntry.encodeHistogram(latencies.otherCards())),
                List.of(),
                List.of());
    }
}
