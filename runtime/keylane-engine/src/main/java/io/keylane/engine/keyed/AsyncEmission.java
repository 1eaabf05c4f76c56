package io.keylane.engine.keyed;

import io.keylane.api.function.CallResultHandler;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyContext;
import io.keylane.api.function.Output;
import io.keylane.api.function.SideOutput;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@link KeyContext#emitAsync}. As a callback, it runs the handler.
 *
 * @param outputOffset the size of the invocation's output that precedes the handler's
 * @param deadLetterInput see {@link WriteSet#deadLetterInput}
 */
record AsyncEmission<R>(
        PendingCall<?, R> call,
        CallResultHandler<R, Object> handler,
        int outputOffset,
        @Nullable Object deadLetterInput)
        implements Callback<Object> {

    @Override
    public void run(KeyContext<Object> context) {
        CallbackContext callbackContext = (CallbackContext) context;
        // A handler may have captured the context and the reads of its callback, which later records have overtaken.
        callbackContext.getInvocation().isCallbackRunning = false;
        callbackContext.isHandlerRunning = true;
        try {
            handler.handleResult(call, new HandlerOutput(callbackContext));
        } finally {
            callbackContext.isHandlerRunning = false;
        }
    }

    private record HandlerOutput(CallbackContext context) implements Output<Object> {
        @Override
        public void emit(Object record) {
            runEmission(() -> context.emit(record));
        }

        @Override
        public <S> void emit(SideOutput<S> tag, S record) {
            runEmission(() -> context.emit(tag, record));
        }

        private void runEmission(Runnable emission) {
            boolean wasHandlerRunning = context.isHandlerRunning;
            context.isHandlerRunning = false;
            try {
                emission.run();
            } finally {
                context.isHandlerRunning = wasHandlerRunning;
            }
        }
    }
}
