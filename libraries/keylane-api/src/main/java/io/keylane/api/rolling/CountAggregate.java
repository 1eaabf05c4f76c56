package io.keylane.api.rolling;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;

/** Counts records. */
final class CountAggregate<T> implements RollingAggregate<T, Long> {
    @Override
    public String getFormat() {
        return "count";
    }

    @Override
    public void writePartial(T record, ByteWriter writer) {
        writer.writeVarLong(1);
    }

    @Override
    public Accumulator<Long> createAccumulator() {
        return new Counter();
    }

    private static final class Counter implements Accumulator<Long> {
        private long count;

        @Override
        public void mergePartial(ByteReader reader) {
            count += reader.readVarLong();
        }

        @Override
        public void writePartial(ByteWriter writer) {
            writer.writeVarLong(count);
        }

        @Override
        public Long getResult() {
            return count;
        }
    }
}
