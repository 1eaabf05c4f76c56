package io.keylane.benchmark.system;

import io.keylane.benchmark.report.Metric;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** An implementation of the fraud job. The run's {@code ProcessGroup} ends its processes. */
public interface MeasuredSystem {
    /** Starts the job on whatever its data directory holds, with further command-line options. */
    void startJob(List<String> arguments) throws IOException, InterruptedException;

    /** Returns the pids by role. The roles that detect the failure of others come first. */
    Map<String, List<Long>> getProcessIds();

    /** Returns the number of parallel tasks of the job. */
    int getTaskCount() throws IOException;

    /** Returns a monitor that covers the time from now on. */
    Monitor startMonitor() throws IOException;

    /** Collects the figures that the system reports about itself. */
    interface Monitor {
        void takeSample() throws IOException;

        Map<Metric, Double> computeFigures(long eventCount);
    }
}
