package io.keylane.api.rolling;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import java.util.function.Predicate;

/**
 * A feature of a {@link RollingState}. Its stored form is a <i>partial</i>: the self-delimiting bytes of the aggregate of one
 * or more records. A {@code MergeableFunction} is simpler to write, and slower. Implementations are
 * immutable.
 */
public interface RollingAggregate<T, R> {
    /** Merges partials. It receives them in the order of their records' times, and of arrival within one time. */
    interface Accumulator<R> {
        /** Consumes exactly one partial. */
        void mergePartial(ByteReader reader);

        void writePartial(ByteWriter writer);

        R getResult();
    }

    /** Names the format of the partials. A job whose stored state has another one is refused at start. */
    String getFormat();

    /** Writes the partial of one record. */
    void writePartial(T record, ByteWriter writer);

    Accumulator<R> createAccumulator();

    /** Returns the aggregate of only the records that {@code filter} accepts. */
    default <U extends T> RollingAggregate<U, R> withFilter(Predicate<? super U> filter) {
        return new FilteredAggregate<>(this, filter);
    }
}
