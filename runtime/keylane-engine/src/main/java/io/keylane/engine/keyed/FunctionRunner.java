package io.keylane.engine.keyed;

import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyContext;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.RecordOutcome;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.Timer;
import io.keylane.api.state.StateFuture;
import io.keylane.engine.epoch.RecordCounter;
import java.util.Objects;

/** Calls keyed functions, and applies their operator's policy for exceptions. */
final class FunctionRunner {
    private final ActiveCall activeBody = new ActiveCall();
    private final OutboxTarget outboxTarget;
    private final RequestReader bodyReader;
    private final CallbackContext context;
    private final RecordCounter counter;

    /** If false, a body runs only once its invocation owns the key. */
    boolean isPrefetchEnabled = true;

    FunctionRunner(StateLoader loader, FunctionServices services, PointReadLimit readLimit, OutboxTarget outboxTarget) {

        this.outboxTarget = outboxTarget;
        bodyReader = new RequestReader(loader, services, readLimit, activeBody);
        context = new CallbackContext(loader, services, readLimit, outboxTarget.activeCallback);
        counter = services.counter;
    }

    /** See {@link ActiveCall}. */
    void renewFrames() {
        activeBody.renewFrame();
        outboxTarget.activeCallback.renewFrame();
    }

    boolean isShadowRunning() {
        Invocation invocation = activeBody.findInvocation();
        invocation = invocation != null ? invocation : outboxTarget.findInvocation();
        return invocation != null && invocation.isShadow;
    }

    /** Runs the body, which requests state. An exception takes effect at the invocation's position in its key's order. */
    void runBody(Invocation invocation, Object key) {
        activeBody.beginCall(invocation, null);
        StateFuture<byte[]> timerEntry =
                invocation.isProcessingTimer ? bodyReader.readProcessingTimer((Timer) invocation.input) : null;
        try {
            invocation.callback = isPrefetchEnabled
                    ? callFunction(invocation, key, bodyReader)
                    : owner -> owner.continueWith(callFunction(invocation, key, owner));
        } catch (Exception exception) {
            invocation.callback = unused -> {
                throw exception;
            };
        } catch (Throwable error) {
            throw invocation.locateException(error);
        } finally {
            activeBody.endCall();
        }
        if (invocation.deferredWork != null) {
            invocation.deferredWork.interceptCallback();
        }
        if (timerEntry != null) {
            invocation.callback = guardProcessingTimer(invocation, timerEntry, invocation.callback);
        }
    }

    private static Callback<Object> callFunction(Invocation invocation, Object key, StateReader reader) {
        if (invocation.timerKey != null && invocation.key.operator.isOrphaned((Timer) invocation.input)) {
            return context -> context.countRecord(RecordOutcome.DROPPED);
        }
        if (invocation.timerKey != null && ExpiryTimers.isExpiryTimer((Timer) invocation.input)) {
            return ExpiryTimers.processTimer(invocation.key.operator, (Timer) invocation.input, reader);
        }
        KeyedFunction<Object, Object, Object> function = invocation.key.operator.operation.function();
        return Objects.requireNonNull(
                invocation.timerKey == null && !invocation.isProcessingTimer
                        ? function.processRecord(key, invocation.input, reader)
                        : function.processTimer(key, (Timer) invocation.input, reader),
                "The keyed function returned no callback");
    }

    /** Runs the next callback. Afterwards, {@code invocation.callback} is its continuation or null. */
    void runCallback(Invocation invocation, WriteSet writeSet) {
        Callback<Object> callback = Objects.requireNonNull(invocation.callback);
        invocation.callback = null;
        invocation.callbackCount++;
        invocation.isCallbackRunning = true;
        outboxTarget.beginCallback(invocation, writeSet);
        try {
            try {
                callback.run(context);
                if (invocation.callback == null) {
                    context.checkEffects(writeSet);
                }
                if (invocation.deferredWork != null) {
                    invocation.deferredWork.interceptCallback();
                }
            } catch (Exception exception) {
                if (!context.acceptsDeadLetter(
                        exception,
                        () -> Objects.requireNonNullElseGet(writeSet.deadLetterInput, invocation::readOriginalInput))) {
                    throw exception;
                }
                emitDeadLetter(invocation, writeSet, exception);
            }
            if (invocation.callback == null) {
                invocation.reportOutcomes(counter);
            }
        } catch (Throwable exception) {
            if (!invocation.isShadow) {
                throw invocation.locateException(exception);
            }
            // The state that a shadow sees lacks the writes of the records before it.
            invocation.callback = null;
        } finally {
            outboxTarget.activeCallback.endCall();
            invocation.isCallbackRunning = false;
        }
    }

    /** Runs {@code callback} only if the timer is still set when it owns its key. */
    private static Callback<Object> guardProcessingTimer(
            Invocation invocation, StateFuture<byte[]> timerEntry, Callback<Object> callback) {
        return context -> {
            if (timerEntry.get() == null) {
                invocation.isCancelled = true;
                discardDeferredWork(invocation);
            } else {
                deleteFiredTimer(invocation, context);
                callback.run(context);
            }
        };
    }

    private static void discardDeferredWork(Invocation invocation) {
        if (invocation.deferredWork != null) {
            invocation.deferredWork.discardWork();
        }
    }

    private static void deleteFiredTimer(Invocation invocation, KeyContext<Object> context) {
        Timer timer = (Timer) invocation.input;
        context.deleteProcessingTimer(timer.timeMillis(), timer.tag());
    }

    private void emitDeadLetter(Invocation invocation, WriteSet writeSet, Exception exception) {
        Object input = writeSet.deadLetterInput;
        Runnable writes = writeSet.deadLetterWrites;
        writeSet.clear();
        invocation.truncateOutcomes(0);
        invocation.callback = null;
        discardDeferredWork(invocation);
        if (invocation.isProcessingTimer) {
            deleteFiredTimer(invocation, context);
        }
        if (writes != null) {
            writes.run();
        }
        context.emitDeadLetter(input != null ? input : invocation.readOriginalInput(), exception);
    }
}
