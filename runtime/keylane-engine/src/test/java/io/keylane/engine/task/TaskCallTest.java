package io.keylane.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.function.AsyncCall;
import io.keylane.api.function.CallFuture;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.MapState;
import io.keylane.engine.call.CallScheduler;
import io.keylane.engine.call.CallSlots;
import io.keylane.engine.task.TaskScenario.LambdaFunction;
import io.keylane.protocol.testing.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TaskCallTest {
    private static final MapState<String, String> MAP = MapState.declare("map", Serializers.STRING, Serializers.STRING);
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final List<String> requests = new ArrayList<>();
    private final Map<String, CompletableFuture<String>> responses = new HashMap<>();
    private final AsyncCall<String, String> call = new AsyncCall<>("model", this::startCall, TIMEOUT, 2);

    /** The call follows a dependent read, which makes the key's blocked records run ahead. */
    private final TaskScenario scenario =
            new TaskScenario(new LambdaFunction<>(List.of(MAP), (event, reader) -> first -> {
                first.read(MAP, event.text());
                first.continueWith(second -> {
                    CallFuture<String> response = second.callAsync(call, event.text());
                    second.continueWith(third -> third.emit(
                            event.key().equals("strict") ? response.get() : response.getOrDefault("fallback")));
                });
            }));

    @Test
    void holdsKeyUntilResponseAndCallsOncePerRecord() {
        scenario.sendEvent("a", 0, "a1");
        scenario.sendEvent("a", 0, "a2");
        scenario.sendEvent("a", 0, "a3");
        scenario.sendEvent("b", 0, "b1");
        runBriefly();
        assertThat(requests).containsExactlyInAnyOrder("a1", "b1");

        for (String request : List.of("b1", "a1", "a2", "a3")) {
            responses.get(request).complete("scored " + request);
            runBriefly();
        }
        scenario.commitInput();

        assertThat(requests).hasSize(4);
        assertThat(scenario.outputs).containsExactly("scored b1", "scored a1", "scored a2", "scored a3");
    }

    @Test
    void sharesConcurrencyLimitAmongFragmentsInTurn() {
        var simulation = new SimulatedCluster(1);
        var slots = new CallSlots(1);
        var loop = simulation.startNode("worker").getMainLoop();
        for (String fragment : List.of("a", "b")) {
            var scheduler = new CallScheduler(loop, true, slots);
            IntStream.range(0, 4)
                    .forEach(index -> scheduler.submitCall(call, fragment + index, (response, failure) -> {}));
        }
        assertThat(requests).containsExactly("a0", "a1");

        List.of("a0", "a1").forEach(request -> responses.get(request).complete("scored"));
        simulation.runFor(Duration.ofMillis(1));

        assertThat(requests).containsExactly("a0", "a1", "a2", "b0");
    }

    @Test
    void multipliesConcurrencyLimitByMergedTasks() {
        var loop = new SimulatedCluster(1).startNode("worker").getMainLoop();
        var scheduler = new CallScheduler(loop, true, new CallSlots(2.5));

        IntStream.range(0, 8).forEach(index -> scheduler.submitCall(call, "a" + index, (response, failure) -> {}));

        assertThat(requests).hasSize(5);
    }

    @Test
    void limitsConcurrencyAndStartsTimeoutWithCall() {
        IntStream.range(0, 3).forEach(index -> scenario.sendEvent("key " + index, 0, "request " + index));
        runBriefly();
        assertThat(requests).hasSize(2);

        scenario.cluster.simulation.runFor(TIMEOUT.multipliedBy(3).dividedBy(2));
        assertThat(responses.get(requests.get(0))).isCancelled();
        responses.get(requests.get(2)).complete("scored");
        scenario.commitInput();

        assertThat(scenario.outputs).containsExactly("fallback", "fallback", "scored");
    }

    @Test
    void keepsCompletingCheckpointsBehindSlowService() {
        IntStream.range(0, 20_000).forEach(index -> scenario.sendEvent("key " + index, 0, "request " + index));

        // Two calls end every 10 ms, so a checkpoint that covered the whole input would take 100 s.
        for (int second = 0; second < 10; second++) {
            int oldOutputCount = scenario.outputs.size();
            for (int step = 0; step < 100; step++) {
                List.copyOf(responses.values()).forEach(response -> response.complete("scored"));
                scenario.cluster.simulation.runFor(Duration.ofMillis(10));
            }
            if (second >= 2) {
                assertThat(scenario.outputs.size() - oldOutputCount).isGreaterThan(100);
            }
        }
    }

    @Test
    void failsTaskAndCancelsOtherCallsIfFailureIsNotCaught() {
        scenario.sendEvent("strict", 0, "failing");
        scenario.sendEvent("other", 0, "pending");
        runBriefly();

        responses.get("failing").completeExceptionally(new IllegalStateException("Model unavailable"));

        assertThat(scenario.runUntilFailure().message()).contains("Call 'model' failed", "Model unavailable");
        assertThat(responses.get("pending")).isCancelled();
        assertThat(scenario.outputs).isEmpty();
    }

    @Test
    void makesNoCallWhileDisabled() {
        SimulatedCluster simulation = new SimulatedCluster(1);
        List<Throwable> failures = new ArrayList<>();

        new CallScheduler(simulation.startNode("worker").getMainLoop(), false, new CallSlots(1))
                .submitCall(call, "request", (response, failure) -> failures.add(failure));
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(requests).isEmpty();
        assertThat(failures).singleElement().isInstanceOf(CancellationException.class);
    }

    private CompletionStage<String> startCall(String request) {
        requests.add(request);
        return responses.computeIfAbsent(request, unused -> new CompletableFuture<>());
    }

    private void runBriefly() {
        scenario.cluster.simulation.runFor(Duration.ofSeconds(1));
    }
}
