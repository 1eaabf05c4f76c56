package io.keylane.protocol.format;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;

/**
 * The keys of a shard's entries. Storage nodes treat them as opaque bytes in unsigned lexicographic order.
 *
 * <pre>
 * timer: 0x00, time (8 bytes, big-endian, sign bit inverted), state id, key length, key, tag (UTF-8)
 * state: 1 + state id, key length, key, map key (empty for a value state)
 * </pre>
 *
 * Ids and lengths are variable-width numbers. A timer's value is empty. Timers sort first, by time.
 */
public final class StorageKeys {
    private static final int TIMER_PREFIX = 0;

    /** A decoded key. {@code suffix} is the tag of a timer or the map key of a state; only a timer has a time. */
    public record DecodedKey(boolean isTimer, long timeMillis, int stateId, byte[] key, byte[] suffix) {}

    private StorageKeys() {}

    /** Writes the common prefix of all entries of one state of one key. The map key follows it. */
    public static void writeStatePrefix(ByteWriter writer, int stateId, byte[] key) {
        writer.writeVarLong(stateId + 1L);
        writer.writeSizedBytes(key, 0, key.length);
    }

    /** Writes a timer's key up to its tag. */
    public static void writeTimerPrefix(ByteWriter writer, long timeMillis, int stateId, byte[] key) {
        writeTimerTime(writer, timeMillis);
        writer.writeVarLong(stateId);
        writer.writeSizedBytes(key, 0, key.length);
    }

    /** Returns a key that is above all timers at or before {@code timeMillis}, and below all other entries. */
    public static byte[] getTimerUpperBound(long timeMillis) {
        if (timeMillis == Long.MAX_VALUE) {
            return new byte[] {TIMER_PREFIX + 1};
        }
        ByteWriter writer = new ByteWriter(1 + Long.BYTES);
        writeTimerTime(writer, timeMillis + 1);
        return writer.toByteArray();
    }

    /** Returns the time of a timer's key. */
    public static long getTimerTime(byte[] timerKey) {
        return new ByteReader(timerKey, 1, Long.BYTES).readLong() ^ Long.MIN_VALUE;
    }

    public static DecodedKey decodeKey(byte[] storageKey) {
        ByteReader reader = new ByteReader(storageKey);
        int prefix = reader.readVarInt();
        boolean isTimer = prefix == TIMER_PREFIX;
        long timeMillis = isTimer ? reader.readLong() ^ Long.MIN_VALUE : 0;
        int stateId = isTimer ? reader.readVarInt() : prefix - 1;
        byte[] key = reader.readSizedBytes();
        return new DecodedKey(isTimer, timeMillis, stateId, key, reader.readBytes(reader.getRemainingBytes()));
    }

    private static void writeTimerTime(ByteWriter writer, long timeMillis) {
        writer.writeByte(TIMER_PREFIX);
        writer.writeLong(timeMillis ^ Long.MIN_VALUE);
    }
}
