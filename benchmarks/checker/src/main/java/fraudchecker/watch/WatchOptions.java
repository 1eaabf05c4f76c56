package fraudchecker.watch;

import fraudchecker.kafka.Topics;
import fraudchecker.util.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

public final class WatchOptions {
    @Option(names = "--idle-timeout", defaultValue = "120", description = "Seconds without a new score until failure.")
    long idleTimeoutSeconds;

    @Option(names = "--pids", split = ",", paramLabel = "NAME=PID", description = "Processes whose CPU time to report.")
    List<String> processAssignments = new ArrayList<>();

    @Option(names = "--output-directory", description = "Receives timeline.csv and observation.json.")
    @Nullable
    Path outputDirectory;

    @Option(names = "--tasks", defaultValue = "1", description = "The job's task count, for the latency per task.")
    int taskCount;

    @Option(
            names = "--latency-window",
            paramLabel = "START-END",
            description = "Also reports the latency of the events scheduled in these seconds. Repeatable.")
    List<String> latencyWindows = new ArrayList<>();

    @Option(names = "--timers", description = "Also reports the latency of expired holds and merchant windows.")
    boolean measuresTimers;

    /** Creates the output directory first, so that an unusable path fails before the measurement. */
    public Watcher createWatcher(Topics topics) throws IOException {
        if (outputDirectory != null) {
            Files.createDirectories(outputDirectory);
        }
        return new Watcher(
                topics,
                new WatchSettings(
                        Duration.ofSeconds(idleTimeoutSeconds),
                        processAssignments,
                        taskCount,
                        latencyWindows.stream().map(LatencyWindow::parseRange).toList(),
                        measuresTimers));
    }

    public void writeOutputFiles(Watcher.Result result) throws IOException {
        if (outputDirectory != null) {
            Files.write(outputDirectory.resolve("timeline.csv"), result.timelineCsv());
            Files.write(outputDirectory.resolve("observation.json"), List.of(Json.formatValue(result.observation())));
        }
    }
}
