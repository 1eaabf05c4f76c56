package io.keylane.testing;

import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.Timer;
import io.keylane.api.state.State;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/**
 * Wraps a keyed function, and reports a body that is not a pure function of its arguments. The engine runs a body
 * before its key's turn, and sometimes twice, so such a body gives results that depend on timing.
 *
 * <p>A body must change neither its function nor its input. When its callback is about to run, the body runs again, and
 * must then request the same reads and return a callback that has captured equal values.
 */
final class PurityCheck<K, I, O> implements KeyedFunction<K, I, O> {
    private final String operatorName;
    private final KeyedFunction<K, I, O> function;
    private final JobErrors errors;

    PurityCheck(String operatorName, KeyedFunction<K, I, O> function, JobErrors errors) {
        this.operatorName = operatorName;
        this.function = function;
        this.errors = errors;
    }

    @Override
    public List<State<?>> getStates() {
        return function.getStates();
    }

    @Override
    public Callback<O> processRecord(K key, I record, StateReader reader) {
        return runBody("processRecord", record, reader, anyReader -> function.processRecord(key, record, anyReader));
    }

    @Override
    public Callback<O> processTimer(K key, Timer timer, StateReader reader) {
        errors.countTimer(operatorName);
        return runBody("processTimer", timer, reader, anyReader -> function.processTimer(key, timer, anyReader));
    }

    private Callback<O> runBody(
            String methodName, Object input, StateReader reader, Function<StateReader, Callback<O>> body) {
        ObjectSnapshot before = captureArguments(input);
        ObjectSnapshot arrivalResult = probeBody(body);
        reportDifference(methodName, "it changes", before, captureArguments(input));
        Callback<O> callback = new ObservedCallback<>(
                errors.callRecorded(
                        () -> Objects.requireNonNull(body.apply(reader), "The keyed function returned no callback")),
                errors);
        return context -> {
            reportDifference(
                    methodName, "a second call with the same arguments differs in", arrivalResult, probeBody(body));
            callback.run(context);
        };
    }

    private ObjectSnapshot captureArguments(Object input) {
        ObjectSnapshot snapshot = new ObjectSnapshot();
        snapshot.addStaticFields(function.getClass());
        snapshot.addObject("function", function);
        snapshot.addObject("record", input);
        return snapshot;
    }

    /** Runs the body on a reader that only records the requests. */
    private ObjectSnapshot probeBody(Function<StateReader, Callback<O>> body) {
        List<List<Object>> reads = new ArrayList<>();
        StateReader reader = Proxies.createProxy(StateReader.class, (proxy, method, arguments) -> {
            reads.add(arguments == null ? List.of() : Arrays.asList(arguments));
            return Proxies.createProxy(method.getReturnType(), (future, futureMethod, futureArguments) -> {
                throw new IllegalStateException("A read has no value in the body");
            });
        });
        ObjectSnapshot snapshot = new ObjectSnapshot();
        // Callbacks may change the function, for example its buffers, as long as the body does not depend on that.
        snapshot.excludeObject(function);
        try {
            Callback<O> callback = body.apply(reader);
            snapshot.addObject("reads", reads);
            snapshot.addObject("callback", callback);
        } catch (RuntimeException exception) {
            snapshot.addObject("exception", exception.getClass());
        }
        return snapshot;
    }

    private void reportDifference(String methodName, String description, ObjectSnapshot first, ObjectSnapshot second) {
        String difference = first.findDifference(second);
        if (difference != null) {
            errors.recordError(
                    ("%s of operator '%s' is not a pure function of its arguments: %s %s. Keep what changes in"
                                    + " state, and use it in the callback")
                            .formatted(methodName, operatorName, description, difference),
                    null);
        }
    }

    @Override
    public long getCleanupWatermark(long watermark) {
        return function.getCleanupWatermark(watermark);
    }

    @Override
    public long getOutputDelayMillis() {
        return function.getOutputDelayMillis();
    }
}
