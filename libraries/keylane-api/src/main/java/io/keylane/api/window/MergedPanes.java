package io.keylane.api.window;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.WrapperSerializer;
import org.jspecify.annotations.Nullable;

/**
 * The summary of a key's last fired window, in two parts.
 *
 * @param windowEndMillis the end of the last window in which a pane entered or left
 * @param frontTimes from the oldest pane to the end of the stored suffixes
 * @param back the panes after {@code frontTimes}
 */
record MergedPanes<S>(
        long windowEndMillis,
        Window frontTimes,
        S front,
        @Nullable S back) {
    record PanesSerializer<S>(Serializer<S> contentSerializer) implements WrapperSerializer<MergedPanes<S>, S> {
        @Override
        public void write(MergedPanes<S> merged, ByteWriter writer) {
            writer.writeSignedVarLong(merged.windowEndMillis);
            writer.writeVarLong(merged.windowEndMillis - merged.frontTimes.startMillis());
            writer.writeVarLong(merged.windowEndMillis - merged.frontTimes.endMillis());
            writeContent(merged.front, writer);
            if (merged.back != null) {
                writeContent(merged.back, writer);
            }
        }

        @Override
        public MergedPanes<S> read(ByteReader reader) {
            long endMillis = reader.readSignedVarLong();
            Window frontTimes = new Window(endMillis - reader.readVarLong(), endMillis - reader.readVarLong());
            return new MergedPanes<>(
                    endMillis,
                    frontTimes,
                    readContent(reader),
                    reader.getRemainingBytes() > 0 ? readContent(reader) : null);
        }

        @Override
        public Serializer<MergedPanes<S>> withContentSerializer(Serializer<S> serializer) {
            return new PanesSerializer<>(serializer);
        }
    }
}
