package io.keylane.api.window;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.WrapperSerializer;

/**
 * A stored session.
 *
 * @param earlierEndMillis in a key's latest session: at least the end of each of its other sessions
 */
record Session<S>(Window window, S summary, long earlierEndMillis) {
    /** Returns whether the session overlaps {@code other}, or is adjacent to it. */
    boolean touchesWindow(Window other) {
        return window.startMillis() <= other.endMillis() && other.startMillis() <= window.endMillis();
    }

    record SessionSerializer<S>(Serializer<S> contentSerializer) implements WrapperSerializer<Session<S>, S> {
        @Override
        public void write(Session<S> session, ByteWriter writer) {
            long startMillis = session.window().startMillis();
            writer.writeSignedVarLong(startMillis);
            writer.writeSignedVarLong(session.window().endMillis() - startMillis);
            writer.writeSignedVarLong(session.earlierEndMillis());
            contentSerializer.write(session.summary(), writer);
        }

        @Override
        public Session<S> read(ByteReader reader) {
            long startMillis = reader.readSignedVarLong();
            Window window = new Window(startMillis, startMillis + reader.readSignedVarLong());
            long earlierEndMillis = reader.readSignedVarLong();
            return new Session<>(window, contentSerializer.read(reader), earlierEndMillis);
        }

        @Override
        public Serializer<Session<S>> withContentSerializer(Serializer<S> serializer) {
            return new SessionSerializer<>(serializer);
        }
    }
}
