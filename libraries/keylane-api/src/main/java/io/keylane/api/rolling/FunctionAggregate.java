package io.keylane.api.rolling;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Codecs;
import io.keylane.api.serialization.ObjectCopier;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.state.MergeableFunction;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Adapts a job's function. A partial is whether it has an accumulator, and then that with its length. */
record FunctionAggregate<T, A, R>(MergeableFunction<? super T, A, R> function, Serializer<A> serializer)
        implements RollingAggregate<T, R> {
    @Override
    public String getFormat() {
        return "function(" + serializer.getValueFormat() + ")";
    }

    @Override
    public void writePartial(T record, ByteWriter writer) {
        A accumulator = function.add(ObjectCopier.copyIfMutable(record), function.createAccumulator());
        writeAccumulator(Objects.requireNonNull(accumulator, "AggregateFunction.add returned null"), writer);
    }

    @Override
    public Accumulator<R> createAccumulator() {
        return new Accumulator<>() {
            private @Nullable A merged;

            @Override
            public void mergePartial(ByteReader reader) {
                if (reader.readByte() != 0) {
                    int length = reader.readVarInt();
                    A other = Codecs.readStoredValue(
                            serializer, new ByteReader(reader.getArray(), reader.skipBytes(length), length));
                    merged = merged == null
                            ? other
                            : Objects.requireNonNull(
                                    function.merge(merged, other), "AggregateFunction.merge returned null");
                }
            }

            @Override
            public void writePartial(ByteWriter writer) {
                writeAccumulator(merged, writer);
            }

            @Override
            public R getResult() {
                return function.getResult(merged == null ? function.createAccumulator() : merged);
            }
        };
    }

    private void writeAccumulator(@Nullable A accumulator, ByteWriter writer) {
        writer.writeByte(accumulator == null ? 0 : 1);
        if (accumulator != null) {
            int start = writer.beginSized();
            serializer.write(accumulator, writer);
            writer.endSized(start);
        }
    }
}
