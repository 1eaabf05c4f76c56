package io.keylane.benchmark.scenario;

import fraudchecker.model.JobParameters;
import fraudchecker.watch.LatencyWindow;
import fraudchecker.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The input of one run.
 *
 * @param workload the content of {@code workloadFile} with {@code overrides}
 * @param rate events per second, or 0 for a backlog
 */
public record Load(Path workloadFile, Map<String, String> overrides, Workload workload, long rate) {
    private static final long WINDOW_SECONDS = 10;
    private static final long MIN_SHORTENED_SECONDS = 60;

    /** An event's share of the Kafka topics, and of the logs and stores of three replicas. */
    private static final long DISK_BYTES_PER_EVENT = 400;

    public long getTotalEventCount() {
        return workload.getPreloadEventCount() + workload.eventCount();
    }

    public long estimateDiskBytes(boolean keepsSnapshot) {
        return DISK_BYTES_PER_EVENT * (getTotalEventCount() + (keepsSnapshot ? workload.getPreloadEventCount() : 0));
    }

    /**
     * Returns this load if it fits in {@code freeBytes}, and otherwise a shorter one at the same rate. That one lasts at
     * least a minute and may still not fit. A backlog and a load with a jump of event time are never shortened.
     */
    public Load shortenToFit(long freeBytes, boolean keepsSnapshot) throws IOException {
        long excessBytes = estimateDiskBytes(keepsSnapshot) - freeBytes;
        if (excessBytes <= 0 || rate == 0 || workload.timeJumpMs() > 0) {
            return this;
        }
        long seconds = (workload.eventCount() - excessBytes / DISK_BYTES_PER_EVENT - 1) / rate;
        long eventCount = Math.min(workload.eventCount(), Math.max(MIN_SHORTENED_SECONDS, seconds) * rate);
        Map<String, String> newOverrides = new TreeMap<>(overrides);
        newOverrides.put("events", Long.toString(eventCount));
        return new Load(workloadFile, newOverrides, Workload.loadFile(workloadFile, newOverrides), rate);
    }

    /** Returns the 10 s after the fault or the jump of event time, or null if the run has neither. */
    public @Nullable LatencyWindow findDisturbance(Case.Fault fault) {
        if (rate == 0 || (fault == Case.Fault.NONE && workload.timeJumpMs() == 0)) {
            return null;
        }
        long startSeconds =
                (fault == Case.Fault.NONE ? workload.timeJumpAfterEvents() : workload.eventCount() / 3) / rate;
        return new LatencyWindow(startSeconds, startSeconds + WINDOW_SECONDS);
    }

    /** Returns a value that is equal for two loads if they have the same preload phase and job parameters. */
    public List<Object> identifyPreload() {
        return List.of(
                workload.seed(),
                workload.partitionCount(),
                workload.partitioner(),
                workload.cardCount(),
                workload.merchantCount(),
                workload.merchantZipfExponent(),
                workload.zipfRankOffset(),
                workload.hotMerchantShare(),
                workload.favoriteMerchantShare(),
                workload.favoriteMerchantCount(),
                workload.preloadPurchasesPerCard(),
                workload.preloadHotCardPurchases(),
                workload.eventTimeRate(),
                workload.disorderMs(),
                workload.job());
    }

    public List<String> getJobArguments(String bootstrapServers) {
        JobParameters job = workload.job();
        return List.of(
                "--bootstrap-servers",
                bootstrapServers,
                "--max-out-of-orderness-ms",
                Long.toString(job.maxOutOfOrdernessMs()),
                "--hold-timeout-ms",
                Long.toString(job.holdTimeoutMs()),
                "--window-ms",
                Long.toString(job.windowMs()),
                "--retention-ms",
                Long.toString(job.retentionMs()));
    }
}
