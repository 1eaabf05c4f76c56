package io.keylane.engine.model;

import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Runs a test for a range of seeds on all cores. The system property {@code seeds} selects another range. */
public final class Seeds {
    private static final int MAX_REPORTED_FAILURES = 20;

    private Seeds() {}

    /** Runs the seeds from 0 to {@code defaultCount} - 1, or those of {@code -Dseeds=FIRST[-LAST]}. */
    public static void runSeeds(int defaultCount, LongConsumer test) {
        String range = System.getProperty("seeds", "0-" + (defaultCount - 1));
        long firstSeed = Long.parseLong(range.replaceFirst("-.*", ""));
        long lastSeed = Long.parseLong(range.replaceFirst(".*-", ""));
        List<AssertionError> failures = LongStream.rangeClosed(firstSeed, lastSeed)
                .parallel()
                .mapToObj(seed -> findFailure(seed, test))
                .filter(Objects::nonNull)
                .toList();
        if (!failures.isEmpty()) {
            StringBuilder summary = new StringBuilder("%d of seeds=%s failed".formatted(failures.size(), range));
            failures.stream().limit(MAX_REPORTED_FAILURES).forEach(failure -> summary.append('\n')
                    .append(failure.getMessage()));
            throw new AssertionError(summary.toString(), failures.get(0).getCause());
        }
    }

    private static @Nullable AssertionError findFailure(long seed, LongConsumer test) {
        try {
            test.accept(seed);
            return null;
        } catch (RuntimeException | AssertionError failure) {
            return new AssertionError("-Dseeds=%d: %s".formatted(seed, failure), failure);
        }
    }
}
