package io.keylane.api.window;

import io.keylane.api.function.KeyContext;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.state.Fold;
import io.keylane.api.state.State;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps only an accumulator, which is the window's summary. */
record FoldedContents<T, A, R>(Fold<T, A, R> fold, Serializer<A> serializer) implements WindowContents<T, A, R> {
    @Override
    public Serializer<A> getSummarySerializer() {
        return serializer;
    }

    @Override
    public List<State<?>> getStates() {
        return List.of();
    }

    @Override
    public A addRecord(@Nullable A accumulator, long startMillis, T record, KeyContext<?> context) {
        return fold.addValue(accumulator, record);
    }

    @Override
    public A mergeSummaries(A earlier, A later) {
        return fold.mergeAccumulators(earlier, later);
    }

    @Override
    public Supplier<R> requestContents(A accumulator, StateReader reader) {
        return () -> fold.getResult(accumulator);
    }

    @Override
    public Object readStoredContents(Supplier<A> accumulator, Supplier<R> result) {
        return accumulator.get();
    }

    @Override
    public void removeRecords(A accumulator, KeyContext<?> context) {}
}
