package io.keylane.chaos.probe;

import io.keylane.api.function.AsyncCall;
import io.keylane.api.function.CallFuture;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Executes the operations of probes. */
final class ProbeFunction implements KeyedFunction<String, Probe, ProbeFunction.Result> {
    record Result(String key, String text) {}

    private static final ValueState<Long> RECORD_COUNT = ValueState.declare("record-count", Serializers.LONG);
    private static final ValueState<byte[]> VALUE = ValueState.declare("value", Serializers.BYTES);
    private static final AsyncCall<Integer, Integer> DELAY = new AsyncCall<>(
            "delay",
            (Integer millis) ->
                    new CompletableFuture<Integer>().completeOnTimeout(millis, millis, TimeUnit.MILLISECONDS),
            Duration.ofSeconds(30),
            64);

    @Override
    public List<State<?>> getStates() {
        return List.of(RECORD_COUNT, VALUE);
    }

    @Override
    public Callback<Result> processRecord(String key, Probe probe, StateReader reader) {
        StateFuture<Long> previousCount = reader.read(RECORD_COUNT);
        StateFuture<byte[]> value = probe.operation() == Probe.Operation.READ ? reader.read(VALUE) : null;
        return context -> {
            long recordCount = previousCount.getOrDefault(0L) + 1;
            context.put(RECORD_COUNT, recordCount);
            context.emit(new Result(key, Probe.formatResult(recordCount, value == null ? null : value.get())));
            switch (probe.operation()) {
                case READ -> {}
                case WRITE -> context.put(VALUE, probe.generateValue());
                case CALL -> {
                    CallFuture<Integer> response = context.callAsync(DELAY, probe.argument());
                    context.continueWith(next -> response.get());
                }
                case COMPUTE -> spinFor(probe.argument());
                case CLEAR -> {
                    context.remove(RECORD_COUNT);
                    context.remove(VALUE);
                }
                case FAIL -> throw new IllegalArgumentException("The probe has operation=FAIL");
            }
        };
    }

    private static void spinFor(int millis) {
        long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
        while (System.nanoTime() - deadlineNanos < 0) {
            Thread.onSpinWait();
        }
    }
}
