package io.keylane.api.window;

import io.keylane.api.function.KeyContext;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.state.State;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stores the records of windows.
 *
 * @param <S> the summary of one window, which the operator stores and reads for each record
 * @param <C> what the {@link WindowFunction} receives
 */
interface WindowContents<T, S, C> {
    Serializer<S> getSummarySerializer();

    /** Returns the states that hold more than the summaries. */
    List<State<?>> getStates();

    /** Returns the new summary. If {@code summary} is null, no stored window was created with {@code startMillis}. */
    S addRecord(@Nullable S summary, long startMillis, T record, KeyContext<?> context);

    S mergeSummaries(S earlier, S later);

    /** Requests the contents as they are now. The result is valid in a later callback. */
    Supplier<C> requestContents(S summary, StateReader reader);

    /** Returns what a dead letter holds of a window. {@code summary} decodes the stored summary at each call. */
    Object readStoredContents(Supplier<S> summary, Supplier<C> contents);

    /** Removes what {@code summary} refers to. */
    void removeRecords(S summary, KeyContext<?> context);
}
