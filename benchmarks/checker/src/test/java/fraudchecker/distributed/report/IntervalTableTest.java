package fraudchecker.distributed.report;

import static org.assertj.core.api.Assertions.assertThat;

import fraudchecker.distributed.log.LogFile;
import fraudchecker.distributed.log.MetricsEntry;
import fraudchecker.distributed.log.Share;
import fraudchecker.distributed.log.Stage;
import fraudchecker.distributed.log.WatchEntry;
import fraudchecker.watch.LatencyHistograms;
import fraudchecker.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IntervalTableTest {
    private static final Stage STAGE = new Stage("steady", 0, 2000, 100, 0);

    @Test
    void separatesClosingSecondsAndCountsAcrossRestartedCounters(@TempDir Path directory) throws IOException {
        try (var watchLog = new LogFile<>(directory, WatchEntry.class, "0");
                var metricsLog = new LogFile<>(directory, MetricsEntry.class, "0")) {
            for (int second = 0; second < 20; second++) {
                // The watermark passes the end of a window 2 s after the event time does.
                watchLog.appendEntry(createWatchEntry(second, second % 10 == 2 ? 60_000 : 30_000));
                metricsLog.appendEntry(new MetricsEntry(
                        "a",
                        "worker",
                        second,
                        Map.of("keylane_transport_sent_bytes_total", 5000.0 * (second % 8 + 1))));
            }
        }
        RunLogs logs = new RunLogs(List.of(directory));
        var table = new IntervalTable(
                logs,
                Workload.parseProperties(
                        Map.of("event_time_rate", "100", "window-ms", "10000", "max-out-of-orderness-ms", "2000")));

        logs.listStageIntervals(10, 180).forEach(table::addColumn);

        assertThat(table.formatText().lines().map(line -> line.strip().replaceAll(" +", " ")))
                .contains(
                        "steady:0-10 steady:10-20",
                        "events/s 100 100",
                        "mean p99 ms, windows closing 60 60",
                        "mean p99 ms, other seconds 30 30",
                        "worker bytes/event to nodes 50 50");
    }

    private static WatchEntry createWatchEntry(int second, long latencyMicros) {
        var latencies = new LatencyHistograms(2);
        latencies.hotCard().recordValueWithCount(latencyMicros, STAGE.rate());
        return new WatchEntry(
                new Share(0, 1),
                second,
                List.of(STAGE),
                0,
                WatchEntry.encodeLatencies(latencies),
                Map.of(),
                List.of(),
                List.of());
    }
}
