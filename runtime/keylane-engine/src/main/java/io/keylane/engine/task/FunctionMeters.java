package io.keylane.engine.task;

import io.keylane.api.function.Counter;
import io.keylane.api.function.Histogram;
import io.keylane.protocol.runtime.EventLoop;
import io.micrometer.core.instrument.DistributionSummary;
import io.micrometer.core.instrument.Meter;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;

/** Registers the counters and histograms of a task's functions. Thread ownership: the task's loop, except for the results. */
public final class FunctionMeters {
    public static final String NAME_PREFIX = "keylane.function.";

    private static final Pattern NAME_PATTERN = Pattern.compile("[a-z][a-z0-9_]{0,99}");
    /** Prometheus appends these, so they would make the series of two names collide. */
    private static final Pattern RESERVED_PATTERN = Pattern.compile(".*_(total|count|sum|max|bucket|created|info)");

    private static final int MAX_BUCKET_COUNT = 100;

    private final EventLoop loop;
    private final TaskMeters taskMeters;
    private final BooleanSupplier isSpeculating;

    FunctionMeters(EventLoop loop, TaskMeters taskMeters, BooleanSupplier isSpeculating) {
        this.loop = loop;
        this.taskMeters = taskMeters;
        this.isSpeculating = isSpeculating;
    }

    Counter getCounter(String operatorName, String name) {
        checkName(name, Meter.Type.COUNTER);
        var counter = taskMeters.addMeter(
                (registry, tags) -> registry.counter(NAME_PREFIX + name, tags.and("operator", operatorName)));
        BooleanSupplier isSpeculative = createSpeculationCheck();
        return amount -> {
            if (amount < 0) {
                throw new IllegalArgumentException(
                        "amount=%d of counter '%s' must not be negative".formatted(amount, name));
            } else if (!isSpeculative.getAsBoolean()) {
                counter.increment((double) amount);
            }
        };
    }

    Histogram getHistogram(String operatorName, String name, double[] upperBounds) {
        checkName(name, Meter.Type.DISTRIBUTION_SUMMARY);
        checkBounds(name, upperBounds);
        DistributionSummary summary =
                taskMeters.addMeter((registry, tags) -> DistributionSummary.builder(NAME_PREFIX + name)
                        .serviceLevelObjectives(upperBounds)
                        .tags(tags.and("operator", operatorName))
                        .register(registry));
        BooleanSupplier isSpeculative = createSpeculationCheck();
        return value -> {
            if (!Double.isNaN(value) && !isSpeculative.getAsBoolean()) {
                summary.record(Math.max(0, value));
            }
        };
    }

    /** A warm-up needs no check, because it has a registry of its own. */
    private BooleanSupplier createSpeculationCheck() {
        BooleanSupplier isOnTaskLoop = loop.createOwnershipCheck();
        return () -> isOnTaskLoop.getAsBoolean() && isSpeculating.getAsBoolean();
    }

    private void checkName(String name, Meter.Type type) {
        if (!NAME_PATTERN.matcher(name).matches()
                || RESERVED_PATTERN.matcher(name).matches()) {
            throw new IllegalArgumentException(
                    "The metric name='%s' must match %s and not %s".formatted(name, NAME_PATTERN, RESERVED_PATTERN));
        }
        if (taskMeters.hasOtherType(NAME_PREFIX + name, type)) {
            throw new IllegalArgumentException(
                    "The metric name='%s' is used for both a counter and a histogram".formatted(name));
        }
    }

    private static void checkBounds(String name, double[] upperBounds) {
        boolean isValid = upperBounds.length >= 1 && upperBounds.length <= MAX_BUCKET_COUNT;
        for (int index = 0; index < upperBounds.length; index++) {
            isValid &= Double.isFinite(upperBounds[index])
                    && upperBounds[index] > (index == 0 ? 0 : upperBounds[index - 1]);
        }
        if (!isValid) {
            throw new IllegalArgumentException(
                    "upperBounds=%s of histogram '%s' must be 1 to %d positive, finite and ascending numbers"
                            .formatted(Arrays.toString(upperBounds), name, MAX_BUCKET_COUNT));
        }
    }
}
