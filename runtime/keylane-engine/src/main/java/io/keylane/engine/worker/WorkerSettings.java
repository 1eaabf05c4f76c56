package io.keylane.engine.worker;

import io.keylane.engine.exchange.ExchangeSettings;
import io.keylane.engine.output.PublisherSettings;
import io.keylane.engine.task.TaskLimits;
import io.keylane.stateclient.ClientSettings;
import java.time.Duration;

/**
 * All budgets and timeouts of a worker.
 *
 * @param taskLimits the budgets of each task
 * @param reportIntervalNanos the time between two heartbeats
 * @param maxThreadCount the most threads that run tasks
 * @param maxEffectBytes the most memory for the uncommitted writes and output of all tasks
 * @param discoveryIntervalNanos the time between two lookups of the source partitions
 * @param heapBytes determines the limits of one record
 */
public record WorkerSettings(
        TaskLimits taskLimits,
        ClientSettings client,
        ExchangeSettings exchange,
        PublisherSettings publisher,
        MembershipSettings membership,
        long reportIntervalNanos,
        int maxThreadCount,
        long maxEffectBytes,
        long discoveryIntervalNanos,
        long heapBytes) {
    public static final long DEFAULT_REPORT_INTERVAL_NANOS =
            Duration.ofMillis(100).toNanos();
    public static final long DEFAULT_DISCOVERY_INTERVAL_NANOS =
            Duration.ofSeconds(10).toNanos();

    /** Uses the default intervals, and one thread per task. */
    public WorkerSettings(
            TaskLimits taskLimits, ClientSettings client, ExchangeSettings exchange, PublisherSettings publisher) {
        this(
                taskLimits,
                client,
                exchange,
                publisher,
                MembershipSettings.DEFAULT,
                DEFAULT_REPORT_INTERVAL_NANOS,
                Integer.MAX_VALUE,
                Long.MAX_VALUE,
                DEFAULT_DISCOVERY_INTERVAL_NANOS,
                Runtime.getRuntime().maxMemory());
    }

    public static WorkerSettings createDefault(TaskLimits taskLimits) {
        return new WorkerSettings(
                taskLimits, ClientSettings.DEFAULT, ExchangeSettings.DEFAULT, PublisherSettings.DEFAULT);
    }

    public WorkerSettings withMembership(MembershipSettings newMembership) {
        return new WorkerSettings(
                taskLimits,
                client,
                exchange,
                publisher,
                newMembership,
                reportIntervalNanos,
                maxThreadCount,
                maxEffectBytes,
                discoveryIntervalNanos,
                heapBytes);
    }

    public WorkerSettings withClient(ClientSettings newClient) {
        return new WorkerSettings(
                taskLimits,
                newClient,
                exchange,
                publisher,
                membership,
                reportIntervalNanos,
                maxThreadCount,
                maxEffectBytes,
                discoveryIntervalNanos,
                heapBytes);
    }

    public WorkerSettings withExchange(ExchangeSettings newExchange) {
        return new WorkerSettings(
                taskLimits,
                client,
                newExchange,
                publisher,
                membership,
                reportIntervalNanos,
                maxThreadCount,
                maxEffectBytes,
                discoveryIntervalNanos,
                heapBytes);
    }

    public WorkerSettings withResources(int threadCount, long effectBytes) {
        return new WorkerSettings(
                taskLimits,
                client,
                exchange,
                publisher,
                membership,
                reportIntervalNanos,
                threadCount,
                effectBytes,
                discoveryIntervalNanos,
                heapBytes);
    }

    public WorkerSettings withHeapBytes(long byteCount) {
        return new WorkerSettings(
                taskLimits,
                client,
                exchange,
                publisher,
                membership,
                reportIntervalNanos,
                maxThreadCount,
                maxEffectBytes,
                discoveryIntervalNanos,
                byteCount);
    }

    public WorkerSettings withTaskLimits(TaskLimits newTaskLimits) {
        return new WorkerSettings(
                newTaskLimits,
                client,
                exchange,
                publisher,
                membership,
                reportIntervalNanos,
                maxThreadCount,
                maxEffectBytes,
                discoveryIntervalNanos,
                heapBytes);
    }
}
