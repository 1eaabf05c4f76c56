package io.keylane.api.rolling;

import io.keylane.api.serialization.ByteWriter;
import java.util.function.Predicate;

/** Gives a rejected record the partial of an empty accumulator. */
record FilteredAggregate<T, R>(RollingAggregate<? super T, R> aggregate, Predicate<? super T> filter)
        implements RollingAggregate<T, R> {
    @Override
    public String getFormat() {
        return aggregate.getFormat();
    }

    @Override
    public void writePartial(T record, ByteWriter writer) {
        if (filter.test(record)) {
            aggregate.writePartial(record, writer);
        } else {
            createAccumulator().writePartial(writer);
        }
    }

    @Override
    public Accumulator<R> createAccumulator() {
        return aggregate.createAccumulator();
    }
}
