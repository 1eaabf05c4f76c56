package io.keylane.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keylane.gateway.RequestException.Code;
import io.keylane.node.ProcessMeters;
import io.keylane.node.admin.AdminResponse;
import io.keylane.stateclient.lookup.LookupClient;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Timer;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** The meters of a gateway. Thread-safe. */
final class GatewayMeters {
    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final Counter keys = registry.counter("keylane.gateway.keys");
    private final Timer lookups = Timer.builder("keylane.gateway.lookup")
            .serviceLevelObjectives(LongStream.of(1, 2, 3, 5, 10, 15, 25, 50, 100, 250, 1000)
                    .mapToObj(Duration::ofMillis)
                    .toArray(Duration[]::new))
            .register(registry);
    private final Map<Code, Counter> errors = new EnumMap<>(Code.class);

    GatewayMeters(LookupClient client) {
        ProcessMeters.registerMeters(registry);
        for (Code code : Code.values()) {
            errors.put(code, registry.counter("keylane.gateway.errors", "code", code.getLabel()));
        }
        FunctionCounter.builder("keylane.gateway.repeated.keys", client, LookupClient::getRepeatedKeyCount)
                .register(registry);
        registry.gauge("keylane.gateway.leader.silence.seconds", client, source -> source.getNoticeAgeNanos() / 1e9);
    }

    void recordLookup(int keyCount, long durationNanos) {
        keys.increment(keyCount);
        lookups.record(durationNanos, TimeUnit.NANOSECONDS);
    }

    void recordError(Code code) {
        Objects.requireNonNull(errors.get(code)).increment();
    }

    GatewayResponse scrapeMeters() {
        AdminResponse text = AdminResponse.ofPrometheusText(registry.scrape());
        return new GatewayResponse(
                text.statusCode(), text.contentType(), text.body().getBytes(UTF_8));
    }
}
