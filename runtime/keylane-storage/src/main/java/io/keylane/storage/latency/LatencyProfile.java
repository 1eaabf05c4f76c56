package io.keylane.storage.latency;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A distribution of injected delays: a weighted mixture of uniform ranges. Immutable. */
public final class LatencyProfile {
    private static final String REMOTE_SPEC = "uniform:2ms-10ms,1.2%=uniform:50ms-60ms";
    private static final String DURATION = "(\\d+(?:\\.\\d+)?) ?(us|ms|s)";
    private static final Pattern COMPONENT = Pattern.compile(
            "(?:(\\d+(?:\\.\\d+)?)% ?= ?)?(?:none|fixed:" + DURATION + "|uniform:" + DURATION + "-" + DURATION + ")");
    private static final BigDecimal TOTAL_PERCENT = BigDecimal.valueOf(100);
    private static final long MAX_DELAY_NANOS = TimeUnit.MINUTES.toNanos(10);

    public static final LatencyProfile NONE = parse("none");

    private record Component(double probability, long minNanos, long maxNanos) {}

    private final String spec;
    private final Component[] components;
    private final boolean isZero;

    private LatencyProfile(String spec, List<Component> components) {
        this.spec = spec;
        this.components = components.toArray(Component[]::new);
        this.isZero = components.stream().allMatch(component -> component.maxNanos == 0);
    }

    /**
     * Parses {@code none}, {@code remote}, {@code fixed:50ms}, {@code uniform:2ms-10ms} or a mixture such as
     * {@code fixed:1ms,5%=uniform:1s-2s}, in which one component may omit its percentage and gets the remainder.
     *
     * @throws IllegalArgumentException with the constraint that {@code spec} breaks
     */
    public static LatencyProfile parse(String spec) {
        String strippedSpec = spec.strip().toLowerCase(Locale.ROOT);
        List<Component> components = new ArrayList<>();
        BigDecimal remainingPercent = TOTAL_PERCENT;
        Matcher remainder = null;
        for (String text : (strippedSpec.equals("remote") ? REMOTE_SPEC : strippedSpec).split(",", -1)) {
            Matcher matcher = COMPONENT.matcher(text.strip());
            if (!matcher.matches()) {
                throw createException(
                        spec, "expected none, remote, fixed:50ms, uniform:2ms-10ms or a mixture like " + REMOTE_SPEC);
            }
            if (matcher.group(1) != null) {
                BigDecimal percent = new BigDecimal(matcher.group(1));
                remainingPercent = remainingPercent.subtract(percent);
                components.add(parseComponent(spec, matcher, percent));
            } else if (remainder == null) {
                remainder = matcher;
            } else {
                throw createException(spec, "at most one component may omit its percentage");
            }
        }
        if (remainingPercent.signum() < 0 || (remainder == null && remainingPercent.signum() > 0)) {
            throw createException(spec, "the percentages must add up to 100");
        }
        if (remainder != null) {
            components.add(0, parseComponent(spec, remainder, remainingPercent));
        }
        return new LatencyProfile(strippedSpec, components);
    }

    private static Component parseComponent(String spec, Matcher matcher, BigDecimal percent) {
        boolean isFixed = matcher.group(2) != null;
        int minGroup = isFixed ? 2 : 4;
        int maxGroup = isFixed ? 2 : 6;
        long minNanos = parseNanos(matcher.group(minGroup), matcher.group(minGroup + 1));
        long maxNanos = parseNanos(matcher.group(maxGroup), matcher.group(maxGroup + 1));
        if (minNanos > maxNanos) {
            throw createException(spec, "the lower bound must not exceed the upper bound");
        }
        if (maxNanos > MAX_DELAY_NANOS) {
            throw createException(spec, "a delay must not exceed 600s");
        }
        return new Component(percent.doubleValue() / 100, minNanos, maxNanos);
    }

    private static long parseNanos(@Nullable String number, @Nullable String unit) {
        if (number == null || unit == null) {
            return 0;
        }
        double unitNanos =
                switch (unit) {
                    case "us" -> 1e3;
                    case "ms" -> 1e6;
                    default -> 1e9;
                };
        return Math.round(Double.parseDouble(number) * unitNanos);
    }

    private static IllegalArgumentException createException(String spec, String constraint) {
        return new IllegalArgumentException("Invalid latency spec='%s': %s".formatted(spec, constraint));
    }

    public boolean isZero() {
        return isZero;
    }

    /** Returns an independent sample. */
    public long drawDelayNanos(RandomGenerator random) {
        if (isZero) {
            return 0;
        }
        double sample = random.nextDouble();
        int index = 0;
        while (index < components.length - 1 && sample >= components[index].probability) {
            sample -= components[index++].probability;
        }
        Component component = components[index];
        // Given the component, the rest of the sample is still uniform.
        double fraction = Math.min(1, sample / component.probability);
        return component.minNanos + (long) (fraction * (component.maxNanos - component.minNanos));
    }

    /** Returns the spec. */
    @Override
    public String toString() {
        return spec;
    }
}
