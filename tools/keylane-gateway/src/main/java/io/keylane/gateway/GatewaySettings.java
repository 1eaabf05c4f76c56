package io.keylane.gateway;

import io.keylane.node.config.Configuration;
import io.keylane.node.config.Setting;
import io.keylane.node.config.SettingParsers;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The settings of {@code keylane gateway}. */
public final class GatewaySettings {
    static final Setting<Map<String, Set<String>>> READERS = new Setting<>(
            "gateway.readers",
            "",
            "Readers that are limited to named states, as NAME:OPERATOR/STATE or NAME:OPERATOR, separated by commas. Each has the token reader-NAME.token.",
            ReaderTokens::parseGrants);
    static final Setting<Duration> TIMEOUT = new Setting<>(
            "gateway.timeout",
            "1s",
            "The time after which a lookup fails with status 503.",
            SettingParsers.createDurationParser("10ms", "30s"));
    static final Setting<Duration> MAX_STALENESS = new Setting<>(
            "gateway.max-staleness",
            "1s",
            "How long a replica may answer from a checkpoint after a majority of the coordinators last confirmed it as the latest. Later, a lookup needs two replicas.",
            SettingParsers.createDurationParser("100ms", "60s"));
    static final Setting<Optional<Integer>> THREADS = new Setting<>(
            "gateway.threads",
            "auto",
            "The threads for HTTP and JSON; auto is one per two cores, and at most 4.",
            SettingParsers.createOptionalParser("auto", SettingParsers.createIntParser(1, 256)));

    public static final List<Setting<?>> ALL = List.of(READERS, TIMEOUT, MAX_STALENESS, THREADS);

    private GatewaySettings() {}

    static int getThreadCount(Configuration configuration) {
        return configuration
                .get(THREADS)
                .orElse(Math.max(1, Math.min(4, Runtime.getRuntime().availableProcessors() / 2)));
    }
}
