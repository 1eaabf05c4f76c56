package io.keylane.engine.task;

import io.keylane.api.function.RecordOutcome;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The meters of one task. They read its fields without synchronization, so a value may be slightly old. */
final class TaskMeters {
    private static final Duration[] LATENCY_BUCKETS = LongStream.of(
                    50, 100, 150, 200, 250, 300, 350, 400, 600, 1_000, 3_000, 20_000, 3_600_000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    private final MeterRegistry registry;
    private final Tags tags;
    private final Set<Meter> meters = new LinkedHashSet<>();

    /** The registry refers to the suppliers weakly. */
    private final List<LongSupplier> suppliers = new ArrayList<>();

    private final Timer watermarkLatency;

    TaskMeters(MeterRegistry registry, int taskIndex, @Nullable Fragment fragment) {
        this.registry = registry;
        Tags taskTags = Tags.of("task", Integer.toString(taskIndex));
        // The label keeps the name that queries and alert rules use.
        this.tags = fragment == null ? taskTags : taskTags.and("stage", Integer.toString(fragment.getIndex()));
        watermarkLatency = Timer.builder("keylane.task.watermark.latency")
                .description(
                        "The time from a watermark's arrival until its timers and all earlier records have finished")
                .serviceLevelObjectives(LATENCY_BUCKETS)
                .tags(tags)
                .register(registry);
        meters.add(watermarkLatency);
    }

    void recordWatermarkLatency(long latencyNanos) {
        watermarkLatency.record(latencyNanos, TimeUnit.NANOSECONDS);
    }

    /** {@code extraTags} are pairs of key and value. */
    private void addCounter(String name, LongSupplier supplier, String... extraTags) {
        suppliers.add(supplier);
        meters.add(FunctionCounter.builder(name, supplier, value -> (double) value.getAsLong())
                .tags(tags.and(extraTags))
                .register(registry));
    }

    private void addGauge(String name, LongSupplier supplier) {
        suppliers.add(supplier);
        meters.add(Gauge.builder(name, supplier, value -> (double) value.getAsLong())
                .tags(tags)
                .register(registry));
    }

    /** Registers a meter with the task's tags, until {@link #removeMeters}. */
    <M extends Meter> M addMeter(BiFunction<MeterRegistry, Tags, M> registration) {
        M meter = registration.apply(registry, tags);
        meters.add(meter);
        return meter;
    }

    boolean hasOtherType(String name, Meter.Type type) {
        return meters.stream().map(Meter::getId).anyMatch(id -> id.getName().equals(name) && id.getType() != type);
    }

    void removeMeters() {
        meters.forEach(registry::remove);
        meters.clear();
        suppliers.clear();
    }

    void registerMeters(TaskComponents parts) {
        addCounter("keylane.task.source.records", parts.input::getSourceRecordCount);
        addGauge("keylane.task.source.lag", parts.input::computeCurrentSourceLag);
        for (SourceWaits.Cause cause : SourceWaits.Cause.values()) {
            meters.add(FunctionCounter.builder(
                            "keylane.task.source.wait.seconds",
                            parts.input.getSourceWaits(),
                            waits -> waits.getTotalSeconds(cause))
                    .tags(tags.and("cause", cause.getLabel()))
                    .register(registry));
        }
        addCounter("keylane.task.keyed.records", parts.executor::getFinishedRecordCount);
        addCounter("keylane.task.timers.fired", parts.executor::getFiredTimerCount);
        addCounter("keylane.task.remote.writes", parts.state.epochs::getStagedEntryCount);
        addGauge("keylane.task.records.pending", parts.executor::getPendingCount);
        addGauge("keylane.task.records.limit", parts.flows::getLimitRecordCount);
        addGauge("keylane.task.keys.active", parts.executor::getActiveKeyCount);
        addGauge("keylane.task.records.blocked", parts.executor::getBlockedCount);
        addGauge(
                "keylane.task.cache.bytes",
                () -> parts.state.cache.getByteCount() + parts.budgets.getReservedCacheBytes());
        addGauge("keylane.task.calls.in.flight", parts.services.getCalls()::getRunningCount);
        addCounter("keylane.task.call.timeouts", parts.services.getCalls()::getTimeoutCount);
        for (RecordOutcome outcome : RecordOutcome.values()) {
            addCounter(
                    "keylane.task.record.outcomes",
                    () -> parts.state.counter.getTotal(outcome),
                    "outcome",
                    outcome.getLabel());
        }
        if (!parts.isSourceFragment) {
            addGauge(
                    "keylane.task.watermark",
                    () -> parts.state.timers.getCursor().watermark());
        }
    }
}
