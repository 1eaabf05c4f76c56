package fraudchecker.distributed.report;

import static org.assertj.core.api.Assertions.assertThat;

import fraudchecker.distributed.log.HostEntry;
import fraudchecker.distributed.log.LogFile;
import fraudchecker.distributed.log.MetricsEntry;
import fraudchecker.distributed.log.Share;
import fraudchecker.distributed.log.Stage;
import fraudchecker.distributed.log.WatchEntry;
import fraudchecker.watch.LatencyHistograms;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TimeTableTest {
    private static final Stage STAGE = new Stage("steady", 0, 20_000, 1000, 0);

    @TempDir
    Path directory;

    @Test
    void countsLateScoresAndExplainsSlowestWorker() throws IOException {
        try (var log = new LogFile<>(directory, WatchEntry.class, "0")) {
            for (int second = 0; second < 20; second++) {
                log.appendEntry(createWatchEntry(second, 1000, 100_000));
            }
            log.appendEntry(createWatchEntry(25, 500, 6_000_000));
        }
        writeWorker("a", 0, 20, 0);
        writeWorker("b", 1, 20, 0);
        writeWorker("c", 2, 120, 900);

        List<String> rows = new TimeTable(new RunLogs(List.of(directory)), "steady:10-20")
                .formatText()
                .lines()
                .map(line -> line.replaceAll(" +", " "))
                .toList();

        assertThat(rows)
                .contains(
                        "| All scores, p50 / p99 / p99.9 / max ms | 100 / 6,029 / 6,029 / 6,029 |",
                        "| before and after that, between the p50s | 42 |",
                        "| Sources wait for, % of their time | input 75; exchange_credit 25 |",
                        "| worker: stolen cores | 0 / 0.90 / 0.90 |",
                        "| worker: threads' us/event + run queue | task 1,200 + 300 |",
                        "| worker: messages/s per host | ReadRequest 50 of 200 B |")
                .anyMatch(row ->
                        row.startsWith("| c, last at 100%") && row.contains("+100 ms in drain; a slower machine"));
    }

    private void writeWorker(String host, int lane, int drainMs, long stolenMs) throws IOException {
        Files.write(
                directory.resolve("epochs-" + host + ".csv"),
                IntStream.range(0, 500)
                        .mapToObj(epoch ->
                                "%s,1,%d,%d,0,0,%4$d,%4$d,%4$d,%4$d".formatted(host, lane, 50 * epoch, drainMs))
                        .toList());
        try (var samples = new LogFile<>(directory, HostEntry.class, host);
                var scrapes = new LogFile<>(directory, MetricsEntry.class, host)) {
            for (int second = 0; second < 20; second++) {
                samples.appendEntry(new HostEntry(
                        host,
                        "worker",
                        second,
                        Map.of("stolen_cpu_ms", stolenMs),
                        Map.of(),
                        Map.of("task", new HostEntry.ThreadTime(400, 100))));
                scrapes.appendEntry(new MetricsEntry(
                        host,
                        "worker",
                        second,
                        Map.of(
                                "keylane_task_source_wait_seconds_total{cause=input,task=1}", 0.75 * second,
                                "keylane_task_source_wait_seconds_total{cause=exchange_credit,task=1}", 0.25 * second,
                                "keylane_transport_submitted_messages_total{kind=ReadRequest}", 50.0 * second,
                                "keylane_transport_submitted_bytes_total{kind=ReadRequest}", 10_000.0 * second)));
            }
        }
    }

    private static WatchEntry createWatchEntry(int second, long scoreCount, long latencyMicros) {
        var latencies = new LatencyHistograms(2);
        latencies.otherCards().recordValueWithCount(latencyMicros, scoreCount);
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
