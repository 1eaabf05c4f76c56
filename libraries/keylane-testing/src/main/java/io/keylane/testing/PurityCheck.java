package io.keylane.testing;

import io.keylane.api.function.Callback;
import io.keylane.api.function.Counter;
import io.keylane.api.function.FunctionContext;
import io.keylane.api.function.Histogram;
import io.keylane.api.function.KeyContext;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.Timer;
import io.keylane.api.serialization.ObjectCopier;
import io.keylane.api.state.State;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Wraps a keyed function, and reports a body that is not a pure function of its arguments. The engine runs a body
 * before its key's turn, and sometimes twice, so such a body gives results that depend on timing.
 *
 * <p>A body must change neither its function nor its input. When its callback is about to run, the body runs again, and
 * must then request the same reads and return a callback that has captured equal values.
 *
 * <p>If the callbacks of a record or timer change a field of the function, it runs again on the same values, and must have
 * the same effects.
 */
final class PurityCheck<K, I, O> implements KeyedFunction<K, I, O> {
    private final String operatorName;
    private final KeyedFunction<K, I, O> function;
    private final JobErrors errors;
    private final BlockingCalls calls = new BlockingCalls();

    /** Whether a check runs the function again, which its metrics must not count. */
    private boolean isRepeating;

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
    public void open(FunctionContext context) throws Exception {
        try {
            function.open(Proxies.createProxy(
                    FunctionContext.class,
                    (proxy, method, arguments) -> ignoreRepetitions(Proxies.invokeMethod(context, method, arguments))));
        } catch (Exception exception) {
            errors.recordException(exception);
            throw exception;
        }
    }

    @Override
    public void close() throws Exception {
        function.close();
    }

    private @Nullable Object ignoreRepetitions(@Nullable Object result) {
        if (result instanceof Counter counter) {
            return (Counter) amount -> counter.add(isRepeating ? 0 : amount);
        } else if (result instanceof Histogram histogram) {
            return (Histogram) value -> histogram.recordValue(isRepeating ? Double.NaN : value);
        }
        return result;
    }

    private <T extends @Nullable Object> T callRepetition(Supplier<T> repetition) {
        isRepeating = true;
        try {
            return repetition.get();
        } finally {
            isRepeating = false;
        }
    }

    @Override
    public Callback<O> processRecord(K key, I record, StateReader reader) {
        return runBody(
                "processRecord", record, reader, (input, anyReader) -> function.processRecord(key, input, anyReader));
    }

    @Override
    public Callback<O> processTimer(K key, Timer timer, StateReader reader) {
        errors.countTimer(operatorName);
        return runBody(
                "processTimer", timer, reader, (input, anyReader) -> function.processTimer(key, input, anyReader));
    }

    private <T> Callback<O> runBody(
            String methodName, T input, StateReader reader, BiFunction<T, StateReader, Callback<O>> method) {
        Function<StateReader, Callback<O>> body = anyReader -> method.apply(input, anyReader);
        var repetition = new RepetitionCheck<>(methodName, ObjectCopier.copyIfMutable(input), method);
        ObjectSnapshot before = captureArguments(input);
        ObjectSnapshot arrivalResult = probeBody(body);
        reportDifference(methodName, "it changes", before, captureArguments(input));
        Callback<O> callback = new ObservedCallback<>(
                repetition.recording.recordCallback(errors.callRecorded(() -> Objects.requireNonNull(
                        body.apply(repetition.recording.recordReader(reader)),
                        "The keyed function returned no callback"))),
                errors,
                calls);
        return context -> {
            reportDifference(
                    methodName, "a second call with the same arguments differs in", arrivalResult, probeBody(body));
            repetition.fieldsBefore.addInstanceFields(function);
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
            Callback<O> callback = callRepetition(() -> body.apply(reader));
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
    public boolean dropsLateRecords() {
        return function.dropsLateRecords();
    }

    @Override
    public long getOutputDelayMillis() {
        return function.getOutputDelayMillis();
    }

    private final class RepetitionCheck<T> {
        final InvocationRecording<O> recording = new InvocationRecording<>(this::repeatIfFieldsChanged);
        final ObjectSnapshot fieldsBefore = new ObjectSnapshot();
        private final String methodName;
        private final T input;
        private final BiFunction<T, StateReader, Callback<O>> method;

        RepetitionCheck(String methodName, T input, BiFunction<T, StateReader, Callback<O>> method) {
            this.methodName = methodName;
            this.input = input;
            this.method = method;
        }

        private void repeatIfFieldsChanged(KeyContext<O> context) {
            ObjectSnapshot fieldsAfter = new ObjectSnapshot();
            fieldsAfter.addInstanceFields(function);
            String change = fieldsBefore.findDifference(fieldsAfter);
            String difference = change == null
                    ? null
                    : PurityCheck.this.<@Nullable String>callRepetition(
                            () -> recording.replayCalls(reader -> method.apply(input, reader), context));
            if (difference != null) {
                errors.recordError(
                        ("%s of operator '%s' is not a pure function of its arguments and state: its callback changes %s, and"
                                        + " a second run %s. Prefetching, warm-up and recovery repeat callbacks, so keep what changes in state")
                                .formatted(methodName, operatorName, change, difference),
                        null);
            }
        }
    }
}
