package io.keylane.protocol.format;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import java.util.Arrays;

/**
 * The keys of a shard's entries. Storage nodes treat them as opaque bytes in unsigned lexicographic order.
 *
 * <pre>
 * timer: 0x00, time (8 bytes, big-endian, sign bit inverted), state id, key length, key, tag (UTF-8)
 * state: 1 + state id, key length, key, map key (empty for a value state)
 * processing-time timer: 2^31 - 1, 0x00, time, state id, key length, key, tag
 * fragment watermarks: 2^31 - 1, 0x01, 0x00
 * prefix delete, only in a segment: 2^31 - 1, 0x01, 0x01, 1 + state id, key length, key
 * </pre>
 *
 * Ids and lengths are variable-width numbers. A timer's value is empty. Event-time timers sort first, by time.
 */
public final class StorageKeys {
    /** Covers these keys, the cells of {@link Entries} and the hash of {@link KeyGroups}. A job's catalog stores it. Version 1 lacks {@link TaggedExpiry}. */
    public static final int LAYOUT_VERSION = 2;

    private static final int TIMER_PREFIX = 0;

    /** No state has the id that this prefix stands for, so the engine uses that state's keys for its own entries. */
    private static final int RESERVED_PREFIX = Integer.MAX_VALUE;

    private static final byte[] PROCESSING_TIMER_PREFIX = createReservedPrefix(new byte[0]);
    private static final byte[] FRAGMENT_WATERMARK_KEY = createReservedPrefix(new byte[1]);

    /** A decoded key. {@code suffix} is the tag of a timer or the map key of a state; only a timer has a time. */
    public record DecodedKey(
            boolean isTimer, long timeMillis, int stateId, byte[] key, byte[] suffix, boolean isProcessingTimer) {
        /** Creates the key of a state or an event-time timer. */
        public DecodedKey(boolean isTimer, long timeMillis, int stateId, byte[] key, byte[] suffix) {
            this(isTimer, timeMillis, stateId, key, suffix, false);
        }
    }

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

    /** Writes a processing-time timer's key up to its tag. */
    public static void writeProcessingTimerPrefix(ByteWriter writer, long timeMillis, int stateId, byte[] key) {
        writer.writeBytes(PROCESSING_TIMER_PREFIX);
        writer.writeLong(timeMillis ^ Long.MIN_VALUE);
        writer.writeVarLong(stateId);
        writer.writeSizedBytes(key, 0, key.length);
    }

    /** Returns the common prefix of all processing-time timers. It has the form of a state's prefix. */
    public static byte[] getProcessingTimerPrefix() {
        return PROCESSING_TIMER_PREFIX.clone();
    }

    /** Returns the key of the entry in which the first release kept the watermarks of chained keyed operators. */
    public static byte[] getFragmentWatermarkKey() {
        return FRAGMENT_WATERMARK_KEY.clone();
    }

    /** Returns whether an entry belongs to its shard rather than to a key. {@link #decodeKey} does not accept it. */
    public static boolean isInternal(byte[] storageKey) {
        return Arrays.equals(storageKey, FRAGMENT_WATERMARK_KEY);
    }

    /** Consumes what {@link #writeStatePrefix} wrote. */
    public static void skipStatePrefix(ByteReader reader) {
        reader.readVarInt();
        reader.skipBytes(reader.readVarInt());
    }

    /** Returns the lowest key above all that start with a state's {@code prefix}. */
    public static byte[] getPrefixEnd(byte[] prefix) {
        int length = prefix.length;
        while (prefix[length - 1] == (byte) 0xff) {
            length--;
        }
        byte[] end = Arrays.copyOf(prefix, length);
        end[length - 1]++;
        return end;
    }

    public static byte[] concatenate(byte[] prefix, byte[] suffix) {
        byte[] key = Arrays.copyOf(prefix, prefix.length + suffix.length);
        System.arraycopy(suffix, 0, key, prefix.length, suffix.length);
        return key;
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

    /** Consumes the start of a key, and returns its state id; -1 or an unused id for timers and internal entries. */
    public static int readStateId(ByteReader reader) {
        return reader.readVarInt() - 1;
    }

    /** Consumes a key up to the length of its owner's key, and returns the id of its state or timers, or -1 for an internal entry. */
    public static int readOwnerId(ByteReader reader) {
        int prefix = reader.readVarInt();
        if (prefix != TIMER_PREFIX && prefix != RESERVED_PREFIX) {
            return prefix - 1;
        } else if (prefix == RESERVED_PREFIX && reader.readByte() != 0) {
            return -1;
        }
        reader.skipBytes(Long.BYTES);
        return reader.readVarInt();
    }

    public static DecodedKey decodeKey(byte[] storageKey) {
        ByteReader reader = new ByteReader(storageKey);
        int prefix = reader.readVarInt();
        boolean isProcessingTimer = prefix == RESERVED_PREFIX && reader.readByte() == 0;
        boolean isTimer = prefix == TIMER_PREFIX || isProcessingTimer;
        long timeMillis = isTimer ? reader.readLong() ^ Long.MIN_VALUE : 0;
        int stateId = isTimer ? reader.readVarInt() : prefix - 1;
        byte[] key = reader.readSizedBytes();
        return new DecodedKey(
                isTimer, timeMillis, stateId, key, reader.readBytes(reader.getRemainingBytes()), isProcessingTimer);
    }

    private static void writeTimerTime(ByteWriter writer, long timeMillis) {
        writer.writeByte(TIMER_PREFIX);
        writer.writeLong(timeMillis ^ Long.MIN_VALUE);
    }

    static byte[] createReservedPrefix(byte[] key) {
        ByteWriter writer = new ByteWriter();
        writeStatePrefix(writer, RESERVED_PREFIX - 1, key);
        return writer.toByteArray();
    }
}
