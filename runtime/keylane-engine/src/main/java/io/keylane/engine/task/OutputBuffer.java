package io.keylane.engine.task;

import com.sun.management.ThreadMXBean;
import io.keylane.api.function.FlatMapFunction;
import io.keylane.api.function.Output;
import io.keylane.api.function.SideOutput;
import io.keylane.api.function.UnattributedException;
import io.keylane.api.serialization.ObjectCopier;
import io.keylane.engine.flow.OutputBufferBudget;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Holds the output of a function until that has returned, and bounds its memory.
 *
 * <p>The size of objects takes a traversal. That starts only when the thread has allocated more than the task's share during one call.
 *
 * <p>Thread ownership: the task's loop.
 */
final class OutputBuffer implements Output<Object> {
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private static final int EMISSION_HEAP_BYTES = 32;

    /** A map or a filter never reads the allocation counter. */
    private static final int FIRST_COUNTED_EMISSION = 2;

    private record Emission(@Nullable SideOutput<Object> tag, Object record) {}

    private final OutputBufferBudget budget;
    private ArrayDeque<Emission> emissions = new ArrayDeque<>(0);
    private long startAllocatedBytes;
    private @Nullable HeapSizeEstimator estimator;
    private boolean hasRequestedPermit;
    private boolean hasPermit;

    OutputBuffer(OutputBufferBudget budget) {
        this.budget = budget;
    }

    /** Keeps nothing if {@code function} throws. Otherwise {@link #flushOutput} must follow. */
    void collectOutput(FlatMapFunction<Object, Object> function, Object record) {
        try {
            function.processRecord(record, this);
        } catch (Throwable failure) {
            emissions = new ArrayDeque<>(0);
            if (takePermit()) {
                budget.releasePermit();
            }
            throw failure;
        } finally {
            hasRequestedPermit = false;
            estimator = null;
        }
    }

    void flushOutput(Output<Object> output) {
        // A dead letter of a successor may enter the function again.
        ArrayDeque<Emission> flushed = emissions;
        emissions = new ArrayDeque<>(1);
        boolean isPermitHeld = takePermit();
        try {
            for (Emission emission; (emission = flushed.pollFirst()) != null; ) {
                if (emission.tag() == null) {
                    output.emit(emission.record());
                } else {
                    output.emit(emission.tag(), emission.record());
                }
            }
        } finally {
            if (isPermitHeld) {
                budget.releasePermit();
            }
        }
    }

    /** Returns whether the caller must release the permit. */
    private boolean takePermit() {
        boolean hadPermit = hasPermit;
        hasPermit = false;
        return hadPermit;
    }

    @Override
    public void emit(Object record) {
        addEmission(null, record);
    }

    @Override
    @SuppressWarnings("unchecked") // The tag receives the same record later.
    public <S> void emit(SideOutput<S> tag, S record) {
        addEmission((SideOutput<Object>) tag, record);
    }

    private void addEmission(@Nullable SideOutput<Object> tag, Object record) {
        Object copy = ObjectCopier.copyIfMutable(Objects.requireNonNull(record, "A function emitted a null record"));
        emissions.addLast(new Emission(tag, copy));
        if (estimator != null) {
            estimator.addObject(copy);
        } else if (emissions.size() == FIRST_COUNTED_EMISSION) {
            startAllocatedBytes = THREADS.getCurrentThreadAllocatedBytes();
        } else if (emissions.size() > FIRST_COUNTED_EMISSION
                && THREADS.getCurrentThreadAllocatedBytes() - startAllocatedBytes > budget.getTaskBytes()) {
            HeapSizeEstimator newEstimator = new HeapSizeEstimator();
            emissions.forEach(emission -> newEstimator.addObject(emission.record()));
            estimator = newEstimator;
        }
        if (estimator != null) {
            // The records may refer to objects that the call has not allocated.
            checkSize(Math.min(
                    estimator.getByteCount() + (long) emissions.size() * EMISSION_HEAP_BYTES,
                    THREADS.getCurrentThreadAllocatedBytes() - startAllocatedBytes));
        }
    }

    private void checkSize(long byteCount) {
        if (byteCount > budget.getMaxBytes()) {
            throw new UnattributedException(new IllegalStateException(
                    "A function with dead letters holds about %d bytes of output for one record, above the limit of %d, a third of the worker's heap. Raise -Xmx"
                            .formatted(byteCount, budget.getMaxBytes())));
        }
        if (byteCount > budget.getTaskBytes() && !hasRequestedPermit) {
            hasRequestedPermit = true;
            hasPermit = budget.tryAcquirePermit();
        }
    }
}
