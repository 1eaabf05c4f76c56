package io.keylane.benchmark.scenario;

import fraudchecker.workload.Workload;
import io.keylane.node.StartupException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that change the input of all selected cases. */
public final class LoadOptions {
    @Option(names = "--scale", description = "Multiplies key and event counts, and rates by its square root.")
    double scale = 1;

    @Option(names = "--rate", description = "Events per second of all cases that are not a backlog.")
    @Nullable
    Long rate;

    @Option(names = "--seconds", description = "The measured time of all cases that are not a backlog.")
    @Nullable
    Long seconds;

    @Option(names = "--workload-set", paramLabel = "NAME=VALUE", description = "A workload property, after scaling.")
    Map<String, String> properties = new TreeMap<>();

    /** Returns the input of {@code benchmarkCase}, whose workload file is in {@code workloadDirectory}. */
    public Load createLoad(Case benchmarkCase, Path workloadDirectory, long seed) throws IOException {
        if (!(scale > 0) || (rate != null && rate < 1) || (seconds != null && seconds < 1)) {
            throw new StartupException("--scale=%s, --rate=%s and --seconds=%s must be positive where given"
                    .formatted(scale, rate, seconds));
        }
        Path file = workloadDirectory.resolve(benchmarkCase.getWorkloadName() + ".properties");
        Map<String, String> overrides = new TreeMap<>(Map.of("seed", Long.toString(seed)));
        benchmarkCase.getWorkloadOverrides().forEach((name, value) -> overrides.put(name, value.toString()));
        Workload fullScale = Workload.loadFile(file, overrides);
        Map.of(
                        "events",
                        fullScale.eventCount(),
                        "cards",
                        (long) fullScale.cardCount(),
                        "merchants",
                        (long) fullScale.merchantCount(),
                        "preload_hot_card_purchases",
                        fullScale.preloadHotCardPurchases(),
                        "event_time_rate",
                        fullScale.eventTimeRate(),
                        "hot_key_period_events",
                        fullScale.hotKeyPeriodEvents(),
                        "time_jump_after_events",
                        fullScale.timeJumpAfterEvents())
                .forEach((name, count) -> overrides.put(name, Long.toString(scaleCount(count, scale))));
        long eventsPerSecond = 0;
        if (benchmarkCase.getRate() > 0) {
            eventsPerSecond = rate != null ? rate : scaleCount(benchmarkCase.getRate(), Math.sqrt(scale));
            long measuredSeconds = seconds != null ? seconds : scaleCount(benchmarkCase.getSeconds(), Math.sqrt(scale));
            if (measuredSeconds > 0) {
                overrides.put("events", Long.toString(eventsPerSecond * measuredSeconds));
            }
        }
        overrides.putAll(properties);
        return new Load(file, overrides, Workload.loadFile(file, overrides), eventsPerSecond);
    }

    /** A positive count stays positive. */
    private static long scaleCount(long count, double factor) {
        return count == 0 ? 0 : Math.max(1, Math.round(count * factor));
    }
}
