package io.keylane.stateclient;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.distribution.TimeWindowMax;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** The meters of one task's client. The task's loop writes them, and any thread reads them. */
final class ClientMeters {
    private static final long MAX_WINDOW_STEP_MILLIS = 20_000;
    private static final int MAX_WINDOW_STEP_COUNT = 3;

    private final MeterRegistry registry;
    private final Tags tags;
    private final List<Meter> meters = new ArrayList<>();
    private final AtomicLong inFlightCount = new AtomicLong();
    private final TimeWindowMax maxInFlightCount;
    private final AtomicLong readCount;
    private final AtomicLong hedgeCount;
    private final AtomicLong retryCount;

    private final Timer readLatency;

    ClientMeters(MeterRegistry registry, int taskIndex) {
        this.registry = registry;
        this.tags = Tags.of("task", Integer.toString(taskIndex));
        maxInFlightCount = new TimeWindowMax(registry.config().clock(), MAX_WINDOW_STEP_MILLIS, MAX_WINDOW_STEP_COUNT);
        meters.add(Gauge.builder("keylane.task.reads.in.flight", inFlightCount, AtomicLong::get)
                .description("Reads that were sent and are not answered")
                .tags(tags)
                .register(registry));
        meters.add(Gauge.builder("keylane.task.reads.in.flight.max", maxInFlightCount, TimeWindowMax::poll)
                .description("The most reads in flight during the last minute")
                .tags(tags)
                .register(registry));
        readCount = addCounter("keylane.task.remote.reads", "Reads sent to storage, without hedges and retries");
        hedgeCount = addCounter("keylane.task.read.hedges", "Slow reads repeated on another replica");
        retryCount = addCounter("keylane.task.read.retries", "Reads repeated after a refusal or the retry timeout");

        readLatency = Timer.builder("keylane.task.read.latency")
                .description("The time from sending a read to its first answer, for a sample of reads")
                .publishPercentiles(0.5, 0.99)
                .tags(tags)
                .register(registry);
        meters.add(readLatency);
    }

    void updateReadCounts(long inFlight, long totalReads) {
        inFlightCount.lazySet(inFlight);
        readCount.lazySet(totalReads);
    }

    void recordPeakInFlight(long inFlight) {
        maxInFlightCount.record((double) inFlight);
    }

    void countRepetition(boolean isHedge) {
        (isHedge ? hedgeCount : retryCount).incrementAndGet();
    }

    void recordReadLatency(long latencyNanos) {
        readLatency.record(latencyNanos, TimeUnit.NANOSECONDS);
    }

    void removeMeters() {
        meters.forEach(registry::remove);
    }

    private AtomicLong addCounter(String name, String description) {
        AtomicLong count = new AtomicLong();
        meters.add(FunctionCounter.builder(name, count, AtomicLong::get)
                .description(description)
                .tags(tags)
                .register(registry));
        return count;
    }
}
