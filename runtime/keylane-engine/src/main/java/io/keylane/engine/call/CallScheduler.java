package io.keylane.engine.call;

import io.keylane.api.function.AsyncCall;
import io.keylane.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the external calls of one fragment of a task, each within its timeout and its concurrency limit. The budget for pending
 * records bounds the calls that wait.
 *
 * <p>Thread ownership: the task's loop. Each listener runs once, on that loop, and never within {@link #submitCall}.
 */
public final class CallScheduler {
    private static final Logger LOG = LoggerFactory.getLogger(CallScheduler.class);
    private static final double DURATION_WEIGHT = 0.05;

    /** A timeout that is handled this much too late shows a pause. */
    private static final long MIN_PAUSE_NANOS = 20_000_000;

    /** Two calls of this duration outlast the round trip of credit, so their limit idles no slot and can outlast the wait. */
    private static final long SLOW_CALL_NANOS = 250_000_000;

    /** Receives either a response or a failure. */
    public interface ResultListener<R> {
        void handleResult(@Nullable R response, @Nullable Throwable failure);
    }

    /**
     * The waiting calls of one name, which need {@code drainNanos} at their recent rate.
     *
     * @param listeners those of the waiting requests, in order
     * @param recordLimit see {@link #updateRecordLimit}
     */
    public record Overload(String callName, List<ResultListener<?>> listeners, long recordLimit, long drainNanos) {}

    /** The calls of one name. */
    static final class CallQueue {
        final CallSlots.Slots slots;
        private final Set<Call<?>> runningCalls = new LinkedHashSet<>();
        private final ArrayDeque<Call<?>> waitingCalls = new ArrayDeque<>();
        private final CallRate rate = new CallRate();

        /** An exponential moving average; 0 until the first call has ended. */
        double meanDurationNanos;

        /** The finished records and ended calls, which both decay with each call. */
        double recentRecordCount;

        double recentCallCount;

        /** The running calls when others last waited; 0 if none has waited. */
        int usableSlotCount;

        CallQueue(CallSlots.Slots slots) {
            this.slots = slots;
        }

        void recordDuration(long durationNanos) {
            double weight = meanDurationNanos == 0 ? 1 : DURATION_WEIGHT;
            meanDurationNanos += weight * (Math.max(1, durationNanos) - meanDurationNanos);
            recentRecordCount *= 1 - DURATION_WEIGHT;
            recentCallCount = recentCallCount * (1 - DURATION_WEIGHT) + 1;
            rate.countEndedCall();
        }

        /** The limit leaves at least one waiting call per running one, so that it does not lower the throughput. */
        long computeRecordLimit(long drainTimeNanos) {
            double callsPerSlot = meanDurationNanos == 0 ? 2 : Math.max(2, drainTimeNanos / meanDurationNanos);
            return (long) (usableSlotCount * callsPerSlot * computeRecordsPerCall());
        }

        @Nullable
        Overload findOverload(long blockedRecordCount, long drainTimeNanos, long nowNanos) {
            if (waitingCalls.isEmpty()) {
                rate.stopMeasuring();
                return null;
            }
            AsyncCall<?, ?> declaration = waitingCalls.getFirst().declaration;
            double backlogCallCount = Math.max(waitingCalls.size(), blockedRecordCount / computeRecordsPerCall());
            long drainNanos =
                    rate.measureOverloadNanos(backlogCallCount, slots.computeMaxRunningCount(declaration), nowNanos);
            return drainNanos == 0
                    ? null
                    : new Overload(
                            declaration.name(), listWaitingListeners(), computeRecordLimit(drainTimeNanos), drainNanos);
        }

        private List<ResultListener<?>> listWaitingListeners() {
            List<ResultListener<?>> listeners = new ArrayList<>();
            for (Call<?> call : waitingCalls) {
                if (call.listener instanceof RequestBatch<?, ?> batch) {
                    listeners.addAll(batch.getListeners());
                } else {
                    listeners.add(call.listener);
                }
            }
            return listeners;
        }

        private double computeRecordsPerCall() {
            return Math.max(1, recentRecordCount / Math.max(1, recentCallCount));
        }
    }

    private final EventLoop loop;
    private final boolean isEnabled;
    private final CallSlots slots;
    private final Map<String, CallQueue> queuesByName = new TreeMap<>();

    /** The batch of each declaration that has neither started nor become full. */
    private final IdentityHashMap<AsyncCall<?, ?>, RequestBatch<?, ?>> openBatches = new IdentityHashMap<>();

    private long runningCount;
    private long timeoutCount;

    /** Unless {@code isEnabled}, each call fails without being made. */
    public CallScheduler(EventLoop loop, boolean isEnabled, CallSlots slots) {
        this.slots = slots;
        this.isEnabled = isEnabled;
        this.loop = loop;
    }

    public <Q, R> void submitCall(AsyncCall<Q, R> declaration, Q request, ResultListener<R> listener) {
        if (!isEnabled) {
            loop.execute(() -> listener.handleResult(null, new CancellationException("A warm-up makes no calls")));
            return;
        }
        AsyncCall.Batching<Q, R> batching = declaration.batching();
        if (batching == null) {
            enqueueCall(declaration, () -> declaration.function().apply(request), listener);
            return;
        }
        RequestBatch<Q, R> batch = getOpenBatch(declaration, batching);
        batch.addRequest(request, listener);
        if (batch.isFull()) {
            submitBatch(declaration, batch);
            openBatches.remove(declaration);
        }
    }

    @SuppressWarnings("unchecked") // A batch has the type arguments of its declaration.
    private <Q, R> RequestBatch<Q, R> getOpenBatch(AsyncCall<Q, R> declaration, AsyncCall.Batching<Q, R> batching) {
        RequestBatch<Q, R> openBatch = (RequestBatch<Q, R>) openBatches.get(declaration);
        if (openBatch != null) {
            return openBatch;
        }
        RequestBatch<Q, R> batch = new RequestBatch<>(batching);
        openBatches.put(declaration, batch);
        batch.deadline = loop.schedule(batching.maxDelay().toNanos(), () -> submitBatch(declaration, batch));
        return batch;
    }

    private <Q, R> void submitBatch(AsyncCall<Q, R> declaration, RequestBatch<Q, R> batch) {
        if (batch.tryCancelDeadline()) {
            enqueueCall(
                    declaration,
                    () -> {
                        openBatches.remove(declaration, batch);
                        return batch.sendRequests();
                    },
                    batch);
        }
    }

    private <R> void enqueueCall(
            AsyncCall<?, ?> declaration, Supplier<CompletionStage<R>> sender, ResultListener<R> listener) {
        CallQueue queue = queuesByName.computeIfAbsent(declaration.name(), name -> new CallQueue(slots.getSlots(name)));
        queue.waitingCalls.addLast(new Call<>(queue, declaration, sender, listener));
        queue.slots.waitingQueues.add(queue);
        startWaitingCalls(queue.slots);
    }

    /**
     * Counts {@code finishedCount} more finished records. While calls wait for their concurrency limit, and afterwards while they
     * are slow, returns how many records can finish within {@code drainTimeNanos}, and otherwise {@code Long.MAX_VALUE}.
     */
    public long updateRecordLimit(long finishedCount, long drainTimeNanos) {
        long recordLimit = Long.MAX_VALUE;
        if (!queuesByName.isEmpty()) {
            for (CallQueue queue : queuesByName.values()) {
                queue.recentRecordCount += finishedCount;
                boolean hasWaitingCall = !queue.waitingCalls.isEmpty();
                if (hasWaitingCall) {
                    queue.usableSlotCount = Math.max(1, queue.runningCalls.size());
                }
                // The queue of a chained operator runs empty between epochs.
                if (hasWaitingCall || (queue.usableSlotCount > 0 && queue.meanDurationNanos >= SLOW_CALL_NANOS)) {
                    recordLimit = Math.min(recordLimit, queue.computeRecordLimit(drainTimeNanos));
                }
            }
        }
        return recordLimit;
    }

    /** Must follow {@link #updateRecordLimit}. {@code blockedRecordCount} records wait for their keys, and so have not made their calls yet. */
    public void reportOverloads(long blockedRecordCount, long drainTimeNanos, Consumer<Overload> consumer) {
        if (!queuesByName.isEmpty()) {
            for (CallQueue queue : queuesByName.values()) {
                Overload overload = queue.findOverload(blockedRecordCount, drainTimeNanos, loop.getNanos());
                if (overload != null) {
                    consumer.accept(overload);
                }
            }
        }
    }

    public long getRunningCount() {
        return runningCount;
    }

    public long getTimeoutCount() {
        return timeoutCount;
    }

    /** Cancels all calls. No listener runs afterwards. */
    public void close() {
        openBatches.values().forEach(RequestBatch::tryCancelDeadline);
        openBatches.clear();
        for (CallQueue queue : queuesByName.values()) {
            queue.runningCalls.forEach(Call::cancelCall);
            queue.slots.runningCount -= queue.runningCalls.size();
            queue.slots.waitingQueues.remove(queue);
            queue.runningCalls.clear();
            queue.waitingCalls.clear();
        }
    }

    private static void startWaitingCalls(CallSlots.Slots slots) {
        while (!slots.waitingQueues.isEmpty()) {
            CallQueue queue = slots.waitingQueues.iterator().next();
            if (slots.runningCount >= slots.computeMaxRunningCount(queue.waitingCalls.getFirst().declaration)) {
                return;
            }
            Call<?> call = queue.waitingCalls.removeFirst();
            slots.waitingQueues.remove(queue);
            if (!queue.waitingCalls.isEmpty()) {
                slots.waitingQueues.add(queue);
            }
            call.startCall();
        }
    }

    private final class Call<R> {
        private final CallQueue queue;
        private final AsyncCall<?, ?> declaration;
        private final Supplier<CompletionStage<R>> sender;
        private final ResultListener<R> listener;
        private @Nullable CompletionStage<R> result;
        private EventLoop.@Nullable ScheduledAction timeout;
        private long startNanos;
        private boolean isExtended;

        /** Ends the call with its result. The thread that completes the call sets it. */
        private volatile @Nullable Runnable completion;

        Call(
                CallQueue queue,
                AsyncCall<?, ?> declaration,
                Supplier<CompletionStage<R>> sender,
                ResultListener<R> listener) {
            this.queue = queue;
            this.declaration = declaration;
            this.sender = sender;
            this.listener = listener;
        }

        @SuppressWarnings("FutureReturnValueIgnored") // The action only passes the result on.
        void startCall() {
            queue.runningCalls.add(this);
            queue.slots.runningCount++;
            runningCount++;
            startNanos = loop.getNanos();
            timeout = loop.schedule(declaration.timeout().toNanos(), this::handleTimeout);
            try {
                result = Objects.requireNonNull(sender.get(), "The call's function returned null");
                result.whenComplete((response, failure) -> submitCompletion(() -> finishCall(response, failure)));
            } catch (Throwable failure) {
                submitCompletion(() -> finishCall(null, failure));
            }
        }

        void cancelCall() {
            Objects.requireNonNull(timeout).cancel();
            if (result instanceof Future<?> future) {
                try {
                    future.cancel(true);
                } catch (RuntimeException exception) {
                    // A minimal CompletionStage refuses cancellation. Its result is ignored in any case.
                    LOG.debug(
                            "Cannot cancel call '{}': {}",
                            declaration.name(),
                            exception.getClass().getName());
                }
            }
        }

        private void submitCompletion(Runnable action) {
            completion = action;
            loop.execute(action);
        }

        private void handleTimeout() {
            if (!queue.runningCalls.contains(this)) {
                return;
            }
            Runnable queuedCompletion = completion;
            long timeoutNanos = declaration.timeout().toNanos();
            long overdueNanos = loop.getNanos() - startNanos - timeoutNanos;
            if (queuedCompletion != null) {
                queuedCompletion.run();
            } else if (overdueNanos >= MIN_PAUSE_NANOS && !isExtended) {
                // A pause of the process has also kept the call's client from sending or receiving.
                isExtended = true;
                timeout = loop.schedule(timeoutNanos, this::handleTimeout);
            } else {
                timeoutCount++;
                cancelCall();
                finishCall(null, new TimeoutException("No response within timeout=" + declaration.timeout()));
            }
        }

        private void finishCall(@Nullable R response, @Nullable Throwable failure) {
            if (queue.runningCalls.remove(this)) {
                queue.slots.runningCount--;
                runningCount--;
                queue.recordDuration(loop.getNanos() - startNanos);
                Objects.requireNonNull(timeout).cancel();
                boolean isWrapped = failure instanceof CompletionException && failure.getCause() != null;
                listener.handleResult(
                        response, isWrapped ? Objects.requireNonNull(failure).getCause() : failure);
                startWaitingCalls(queue.slots);
            }
        }
    }
}
