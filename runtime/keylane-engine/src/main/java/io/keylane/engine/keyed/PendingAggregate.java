package io.keylane.engine.keyed;

import io.keylane.api.serialization.ObjectCopier;
import io.keylane.api.state.AggregatingState;
import io.keylane.api.state.StateFuture;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.format.TaggedExpiry;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The values that one callback added to a state, until its stored accumulator is available. */
final class PendingAggregate<I, A, R> {
    private final Invocation invocation;
    private final AggregatingState<I, A, R> state;
    private final StateFuture<A> storedAccumulator;
    private final List<I> values = new ArrayList<>(1);

    PendingAggregate(Invocation invocation, AggregatingState<I, A, R> state, StateFuture<A> storedAccumulator) {
        this.invocation = invocation;
        this.state = state;
        this.storedAccumulator = storedAccumulator;
    }

    AggregatingState<I, A, R> getState() {
        return state;
    }

    void addValue(I value) {
        values.add(ObjectCopier.copyIfMutable(value));
    }

    /** Returns the accumulator with the values that were added until now. */
    StateFuture<A> readAccumulator() {
        int valueCount = values.size();
        return () -> discardIfExpired(computeAccumulator(valueCount));
    }

    void writeAccumulator(CallbackContext context) {
        context.putAccumulator(state, Objects.requireNonNull(computeAccumulator(values.size())));
    }

    private @Nullable A computeAccumulator(int valueCount) {
        A accumulator = storedAccumulator.get();
        for (int index = 0; index < valueCount; index++) {
            accumulator = state.getFold().addValue(discardIfExpired(accumulator), values.get(index));
        }
        return accumulator;
    }

    private @Nullable A discardIfExpired(@Nullable A accumulator) {
        return accumulator != null
                        && EntryCursor.isUnexpired(
                                TaggedExpiry.encodeUntaggedField(state.computeExpiry(accumulator)),
                                invocation.expiryWatermark)
                ? accumulator
                : null;
    }
}
