package io.keylane.testing;

import io.keylane.api.function.AsyncCall;
import io.keylane.api.function.CallResultHandler;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyContext;
import java.util.Objects;

/** Runs a callback, its continuations and its result handlers for the harness. It keeps their exceptions. */
record ObservedCallback<O>(Callback<O> callback, JobErrors errors, BlockingCalls calls) implements Callback<O> {
    @Override
    @SuppressWarnings("unchecked") // The proxy passes all calls to a context of the same type.
    public void run(KeyContext<O> context) {
        KeyContext<O> observedContext = Proxies.createProxy(KeyContext.class, (proxy, method, arguments) -> {
            if (method.getName().equals("continueWith")) {
                arguments[0] = new ObservedCallback<>(
                        (Callback<O>) Objects.requireNonNull(arguments[0], "callback"), errors, calls);
            } else if (method.getName().equals("callAsync")) {
                arguments[0] = calls.getBlockingCall((AsyncCall<?, ?>) arguments[0]);
            } else if (method.getName().equals("emitAsync")) {
                arguments[0] = calls.getBlockingCall((AsyncCall<?, ?>) arguments[0]);
                arguments[2] =
                        observeHandler((CallResultHandler<?, O>) Objects.requireNonNull(arguments[2], "handler"));
            }
            return Proxies.invokeMethod(context, method, arguments);
        });
        errors.runRecorded(() -> callback.run(observedContext));
    }

    private <R> CallResultHandler<R, O> observeHandler(CallResultHandler<R, O> handler) {
        return (result, output) -> errors.runRecorded(() -> handler.handleResult(result, output));
    }
}
