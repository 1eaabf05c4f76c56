package io.keylane.benchmarks.store;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.format.StorageKeys;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;

/** The keys and values of the fraud job's states. A value is a function of its size and one number. */
final class FraudEntries {
    /** Fewer shards give each the memory and the run sizes that it has in a larger store. */
    static final int SHARD_COUNT = Integer.getInteger("keylane.benchmark.shards", 1024);

    static final int PROFILE_BYTES = 44;
    static final int TRANSACTION_BYTES = 10;
    static final int SEEN_CARD_BYTES = 8;
    static final int WINDOW_BYTES = 12;

    private static final int PROFILE_STATE = 0;
    private static final int HOLD_STATE = 1;
    private static final int TRANSACTION_STATE = 2;
    private static final int WINDOW_STATE = 3;
    private static final int SEEN_CARD_STATE = 4;

    /** A storage key and its shard. */
    record ShardKey(int shard, byte[] bytes) {}

    private FraudEntries() {}

    static ShardKey createProfileKey(int card) {
        return createKey(PROFILE_STATE, formatCard(card), new byte[0]);
    }

    static ShardKey createHoldKey(int card, long event) {
        return createKey(HOLD_STATE, formatCard(card), formatEvent(event));
    }

    static ShardKey createTransactionKey(int card, long event) {
        return createKey(TRANSACTION_STATE, formatCard(card), formatEvent(event));
    }

    static ShardKey createWindowKey(int merchant, long window) {
        return createKey(
                WINDOW_STATE,
                formatMerchant(merchant),
                ByteBuffer.allocate(Long.BYTES).putLong(window).array());
    }

    static ShardKey createSeenCardKey(int merchant, int card) {
        return createKey(SEEN_CARD_STATE, formatMerchant(merchant), formatCard(card));
    }

    static ShardKey createTimerKey(int card, long event, long timeMillis) {
        ByteWriter writer = new ByteWriter();
        StorageKeys.writeTimerPrefix(writer, timeMillis, HOLD_STATE, formatCard(card));
        writer.writeBytes(formatEvent(event));
        return new ShardKey(getShard(formatCard(card)), writer.toByteArray());
    }

    static byte[] createValue(int length, long number) {
        byte[] value = new byte[length];
        for (int index = 0; index < length; index++) {
            value[index] = (byte) ((number >>> (Byte.SIZE * index)) + index);
        }
        return value;
    }

    private static ShardKey createKey(int stateId, byte[] key, byte[] mapKey) {
        ByteWriter writer = new ByteWriter();
        StorageKeys.writeStatePrefix(writer, stateId, key);
        writer.writeBytes(mapKey);
        return new ShardKey(getShard(key), writer.toByteArray());
    }

    private static int getShard(byte[] key) {
        return (int) Long.remainderUnsigned(HashCommon.murmurHash3((long) Arrays.hashCode(key)), SHARD_COUNT);
    }

    private static byte[] formatCard(int card) {
        return ("card-" + HexFormat.of().toHexDigits(card * 0x9e3779b1)).getBytes(StandardCharsets.UTF_8);
    }

    private static byte[] formatMerchant(int merchant) {
        return ("merchant-" + merchant).getBytes(StandardCharsets.UTF_8);
    }

    private static byte[] formatEvent(long event) {
        return ("e" + event).getBytes(StandardCharsets.UTF_8);
    }
}
