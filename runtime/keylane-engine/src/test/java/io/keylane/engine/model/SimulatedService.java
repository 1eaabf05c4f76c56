package io.keylane.engine.model;

import io.keylane.api.function.AsyncCallException;
import io.keylane.protocol.testing.SimulatedCluster;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** An external service whose answer depends only on the request: a response, a failure or none at all. */
public final class SimulatedService implements Function<Integer, CompletionStage<String>> {
    static final Duration TIMEOUT = Duration.ofMillis(40);

    private static final long MAX_DELAY_NANOS = 5_000_000;

    private final SimulatedCluster simulation;
    private final RandomGenerator random;

    public SimulatedService(SimulatedCluster simulation) {
        this.simulation = simulation;
        this.random = new SplittableRandom(0);
    }

    /** Returns what a call with {@code request} yields. */
    static String getResponse(int request) {
        return switch (request % 16) {
            case 0 -> throw new AsyncCallException("service", new TimeoutException());
            case 1 -> throw new AsyncCallException("service", new IllegalStateException("Unavailable"));
            default -> "response " + request;
        };
    }

    @Override
    public CompletionStage<String> apply(Integer request) {
        CompletableFuture<String> result = new CompletableFuture<>();
        simulation.schedule(random.nextLong(MAX_DELAY_NANOS), () -> {
            try {
                result.complete(getResponse(request));
            } catch (AsyncCallException exception) {
                if (!exception.isTimeout()) {
                    result.completeExceptionally(exception.getCause());
                }
            }
        });
        return result;
    }
}
