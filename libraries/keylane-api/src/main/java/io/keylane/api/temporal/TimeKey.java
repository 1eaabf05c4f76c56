package io.keylane.api.temporal;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializer;

/** The map key of a stored record. Its bytes sort by time, and then by arrival. */
record TimeKey(long timeMillis, long sequenceNumber) {
    static final Serializer<TimeKey> SERIALIZER = new Serializer<>() {
        @Override
        public void write(TimeKey key, ByteWriter writer) {
            writer.writeLong(key.timeMillis ^ Long.MIN_VALUE);
            writer.writeLong(key.sequenceNumber);
        }

        @Override
        public TimeKey read(ByteReader reader) {
            return new TimeKey(reader.readLong() ^ Long.MIN_VALUE, reader.readLong());
        }

        @Override
        public String getFormat() {
            return "time-key";
        }

        @Override
        public Class<TimeKey> getValueClass() {
            return TimeKey.class;
        }

        @Override
        public boolean isImmutable() {
            return true;
        }
    };
}
