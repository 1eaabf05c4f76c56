package fraudchecker.watch;

import java.time.Duration;
import java.util.List;

/**
 * What a {@link Watcher} measures.
 *
 * @param processAssignments entries of the form NAME=PID
 * @param taskCount the job's parallelism, for the latency per task
 */
public record WatchSettings(
        Duration idleTimeout,
        List<String> processAssignments,
        int taskCount,
        List<LatencyWindow> latencyWindows,
        boolean measuresTimers) {

    public WatchSettings {
        if (taskCount < 1) {
            throw new IllegalArgumentException("--tasks " + taskCount + " is less than 1");
        }
    }
}
