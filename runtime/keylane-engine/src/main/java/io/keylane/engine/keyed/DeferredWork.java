package io.keylane.engine.keyed;

import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyContext;
import io.keylane.api.state.AggregatingState;
import io.keylane.engine.collection.ScanBudget;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one invocation that need its key: pages, external calls, additions to aggregates and clearing. It
 * takes the position of the invocation's next callback, completes them, and then runs that callback. So the executor
 * sees only callbacks and outstanding reads, and an invocation without such requests has no instance.
 *
 * <p>Thread ownership: the task's loop.
 */
final class DeferredWork implements Callback<Object> {
    private final Invocation invocation;
    private final StateLoader loader;
    private final FunctionServices services;
    private final List<PageRead<?, ?>> pageReads = new ArrayList<>(1);
    private final List<PendingCall<?, ?>> unstartedCalls = new ArrayList<>(0);
    private final List<PendingAggregate<?, ?, ?>> aggregates = new ArrayList<>(0);
    private final List<PendingClear> clears = new ArrayList<>(0);
    private ScanBudget.@Nullable Reservation reservation;
    private int completePageCount;
    private long completePageBytes;
    private int runningCallCount;
    private boolean awaitsScan;
    private @Nullable Callback<Object> nextCallback;

    DeferredWork(Invocation invocation, StateLoader loader, FunctionServices services) {
        this.invocation = invocation;
        this.loader = loader;
        this.services = services;
    }

    /** Returns what holds the memory of the invocation's latest pages, which its callbacks may keep until it ends. */
    ScanBudget.Reservation getReservation() {
        if (reservation == null) {
            reservation = services.collections.getScanBudget().createReservation();
        }
        return reservation;
    }

    ScanBudget.@Nullable Reservation findReservation() {
        return reservation;
    }

    boolean awaitsScan() {
        return awaitsScan;
    }

    void addPageRead(PageRead<?, ?> read) {
        pageReads.add(read);
    }

    void addCall(PendingCall<?, ?> call) {
        unstartedCalls.add(call);
    }

    boolean hasRunningCall() {
        return runningCallCount > 0;
    }

    void addClear(PendingClear clear) {
        clears.add(clear);
    }

    void addAggregate(PendingAggregate<?, ?, ?> aggregate) {
        aggregates.add(aggregate);
    }

    @SuppressWarnings("unchecked") // An aggregate has the type arguments of its state.
    <I, A, R> @Nullable PendingAggregate<I, A, R> findAggregate(AggregatingState<I, A, R> state) {
        for (PendingAggregate<?, ?, ?> aggregate : aggregates) {
            if (aggregate.getState() == state) {
                return (PendingAggregate<I, A, R>) aggregate;
            }
        }
        return null;
    }

    void discardAggregate(AggregatingState<?, ?, ?> state) {
        aggregates.remove(findAggregate(state));
    }

    /** Drops the requests that have not completed. None of them may be waiting. */
    void discardWork() {
        pageReads.forEach(PageRead::releaseBytes);
        invocation.deferredWork = null;
        if (reservation != null) {
            reservation.release();
        }
    }

    /** Must be called after the body and after each callback. */
    void interceptCallback() {
        boolean hasWork = !pageReads.isEmpty()
                || !unstartedCalls.isEmpty()
                || !aggregates.isEmpty()
                || (invocation.callback == null && !clears.isEmpty());
        if (hasWork && invocation.callback != this) {
            nextCallback = invocation.callback;
            invocation.callback = this;
        }
    }

    @Override
    public void run(KeyContext<Object> keyContext) {
        if (invocation.isShadow && (nextCallback == null || !pageReads.isEmpty() || !unstartedCalls.isEmpty())) {
            // A shadow does not own its key, so it ends here.
            discardWork();
            return;
        }
        CallbackContext context = (CallbackContext) keyContext;
        awaitsScan = false;
        startCalls();
        if (completePageReads() && invocation.outstandingReadCount == 0) {
            aggregates.forEach(aggregate -> aggregate.writeAccumulator(context));
            aggregates.clear();
            if (nextCallback != null) {
                nextCallback.run(context);
                return;
            }
            if (completeClears()) {
                return;
            }
        }
        invocation.callback = this;
    }

    private void startCalls() {
        for (PendingCall<?, ?> call : unstartedCalls) {
            invocation.outstandingReadCount++;
            runningCallCount++;
            call.startCall(services.calls, invocation, () -> {
                runningCallCount--;
                finishWait();
            });
        }
        unstartedCalls.clear();
    }

    private boolean completePageReads() {
        if (pageReads.isEmpty()) {
            return true;
        }
        for (; completePageCount < pageReads.size(); completePageCount++) {
            if (!pageReads
                    .get(completePageCount)
                    .readEntries(invocation.expiryWatermark, completePageBytes, this::finishWait)) {
                beginScanWait();
                return false;
            }
            completePageBytes += pageReads.get(completePageCount).getEntryBytes();
        }
        pageReads.forEach(PageRead::releaseBytes);
        getReservation().retainBytes(completePageBytes);
        loader.reportFetchedBytes(invocation, getReservation().takeScannedBytes());
        pageReads.clear();
        completePageCount = 0;
        completePageBytes = 0;
        return true;
    }

    private boolean completeClears() {
        while (!clears.isEmpty()) {
            // It deletes expired elements too. Those that storage still has would return if the watermark is lowered.
            if (!clears.get(clears.size() - 1).writeDeletes(Long.MIN_VALUE, this::finishWait)) {
                beginScanWait();
                return false;
            }
            clears.remove(clears.size() - 1);
            loader.reportFetchedBytes(invocation, getReservation().takeScannedBytes());
        }
        return true;
    }

    private void beginScanWait() {
        invocation.outstandingReadCount++;
        awaitsScan = true;
    }

    private void finishWait() {
        loader.finishWait(invocation);
    }
}
