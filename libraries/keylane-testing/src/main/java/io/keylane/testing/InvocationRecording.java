package io.keylane.testing;

import io.keylane.api.broadcast.BroadcastReadException;
import io.keylane.api.function.AsyncCall;
import io.keylane.api.function.AsyncCallException;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyContext;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.ObjectCopier;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Records what one record or timer reads and does through its reader and context, so that its function can run again on
 * the same values without any effect. The engine repeats functions too: when it runs ahead, warms up or recovers.
 */
final class InvocationRecording<O> {
    /** {@code future} is null unless the call is a request. */
    private record Call(
            String methodName,
            ObjectSnapshot arguments,
            @Nullable RecordedFuture future) {}

    private static final class RecordedFuture {
        Supplier<@Nullable Object> result = () -> {
            throw new IllegalStateException("The first run did not use this result");
        };
        boolean isRecorded;
    }

    private final List<Call> calls = new ArrayList<>();
    private final Consumer<KeyContext<O>> onFinished;
    private boolean hasContinuation;
    private boolean hasFailedStep;
    private int replayedCount;
    private @Nullable Callback<O> replayedCallback;
    private @Nullable String difference;

    /** {@code onFinished} runs at the end of the last callback. */
    InvocationRecording(Consumer<KeyContext<O>> onFinished) {
        this.onFinished = onFinished;
    }

    StateReader recordReader(StateReader reader) {
        return recordCalls(StateReader.class, reader);
    }

    @SuppressWarnings("unchecked") // The proxy passes all calls to a context of the same type.
    Callback<O> recordCallback(Callback<O> callback) {
        return context -> {
            hasContinuation = false;
            callback.run(recordCalls(KeyContext.class, context));
            if (!hasContinuation && !hasFailedStep) {
                onFinished.accept(context);
            }
        };
    }

    /** Runs {@code body} and its callbacks again, and describes the first call that differs, or returns null. */
    @SuppressWarnings("unchecked") // The proxy receives the callbacks of the same function.
    @Nullable
    String replayCalls(Function<StateReader, Callback<O>> body, KeyContext<O> realContext) {
        KeyContext<O> context = Proxies.createProxy(KeyContext.class, (proxy, method, arguments) -> {
            if (method.getName().equals("continueWith")) {
                replayedCallback = (Callback<O>) arguments[0];
                return null;
            } else if (method.getName().equals("runOutputStep")
                    || method.getName().equals("runDespiteDeadLetter")) {
                ((Runnable) arguments[0]).run();
                return null;
            }
            return isGetter(method)
                    ? Proxies.invokeMethod(realContext, method, arguments)
                    : replayCall(method, arguments);
        });
        try {
            for (Callback<O> callback = body.apply(context); callback != null; callback = replayedCallback) {
                replayedCallback = null;
                callback.run(context);
            }
        } catch (RuntimeException exception) {
            return difference != null ? difference : "throws " + exception;
        }
        return difference == null && replayedCount < calls.size()
                ? "omits " + calls.get(replayedCount).methodName()
                : difference;
    }

    @SuppressWarnings("unchecked") // A continuation has the output type of its function.
    private <T> T recordCalls(Class<T> type, T target) {
        return Proxies.createProxy(type, (proxy, method, arguments) -> {
            if (method.getName().equals("continueWith")) {
                hasContinuation = true;
                arguments[0] = recordCallback((Callback<O>) Objects.requireNonNull(arguments[0], "callback"));
                return Proxies.invokeMethod(target, method, arguments);
            } else if (method.getName().equals("runOutputStep")) {
                Runnable step = (Runnable) arguments[0];
                arguments[0] = (Runnable) () -> {
                    hasFailedStep = true;
                    step.run();
                    hasFailedStep = false;
                };
                return Proxies.invokeMethod(target, method, arguments);
            } else if (isGetter(method) || method.getName().equals("runDespiteDeadLetter")) {
                return Proxies.invokeMethod(target, method, arguments);
            }
            ObjectSnapshot snapshot = captureArguments(arguments);
            Object result = Proxies.invokeMethod(target, method, arguments);
            RecordedFuture future = new RecordedFuture();
            calls.add(new Call(method.getName(), snapshot, result == null ? null : future));
            return result == null ? null : recordFuture(method.getReturnType(), result, future);
        });
    }

    private static Object recordFuture(Class<?> type, Object target, RecordedFuture future) {
        return Proxies.createProxy(type, (proxy, method, arguments) -> {
            try {
                Object value = Proxies.invokeMethod(target, method, arguments);
                if (!future.isRecorded && method.getDeclaringClass() != Object.class) {
                    Object copy = value == null ? null : ObjectCopier.copyIfMutable(value);
                    future.result = () -> copy;
                    future.isRecorded = true;
                }
                return value;
            } catch (AsyncCallException | BroadcastReadException exception) {
                future.result = () -> {
                    throw exception;
                };
                throw exception;
            }
        });
    }

    private @Nullable Object replayCall(Method method, Object @Nullable [] arguments) {
        Call call = replayedCount < calls.size() ? calls.get(replayedCount++) : null;
        if (call == null || !call.methodName().equals(method.getName())) {
            difference = "calls " + method.getName() + (call == null ? "" : " instead of " + call.methodName());
            throw new IllegalStateException(difference);
        }
        String argumentDifference = call.arguments().findDifference(captureArguments(arguments));
        if (argumentDifference != null && difference == null) {
            difference = "calls %s with another %s".formatted(method.getName(), argumentDifference);
        }
        RecordedFuture future = call.future();
        return future == null
                ? null
                : Proxies.createProxy(method.getReturnType(), (proxy, getter, unused) -> future.result.get());
    }

    private static ObjectSnapshot captureArguments(Object @Nullable [] arguments) {
        ObjectSnapshot snapshot = new ObjectSnapshot();
        for (int index = 0; arguments != null && index < arguments.length; index++) {
            snapshot.addObject(
                    "argument", arguments[index] instanceof AsyncCall<?, ?> call ? call.name() : arguments[index]);
        }
        return snapshot;
    }

    private static boolean isGetter(Method method) {
        return method.getDeclaringClass() == Object.class
                || method.getReturnType() == String.class
                || (method.getReturnType().isPrimitive() && method.getReturnType() != void.class);
    }
}
