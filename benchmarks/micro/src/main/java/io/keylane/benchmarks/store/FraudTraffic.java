package io.keylane.benchmarks.store;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.state.State;
import io.keylane.benchmarks.store.FraudEntries.ShardKey;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.format.Entries;
import io.keylane.store.ShardPosition;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Generates what one replica receives from the fraud job, and knows the right answer to each read. An event writes 0.95
 * profiles, 0.75 transactions, 0.6 seen-card entries, 0.3 holds, timers and their deletions, and 0.2 windows.
 */
final class FraudTraffic {
    static final int EVENTS_PER_CHECKPOINT = Integer.getInteger("keylane.benchmark.checkpoint-events", 30_000);
    static final long CHECKPOINT_MILLIS = 100;

    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final long HOLD_MILLIS = 20_000;
    private static final long WINDOW_MILLIS = 10_000;
    private static final int HOLD_LIFETIME_EVENTS = 20 * EVENTS_PER_CHECKPOINT;
    private static final int MERCHANT_COUNT = 200_000;

    /** The expected value is null for a miss. */
    record Read(ShardKey key, byte @Nullable [] expectedValue) {}

    private final long seed;
    private final int cardCount;
    private final long retentionMillis;
    private final int[] profileVersions;
    private final SplittableRandom random;
    private final ByteWriter[] segments = new ByteWriter[FraudEntries.SHARD_COUNT];
    private long eventCount;
    private long writeCount;

    /** The first {@code cardCount} events are the preload: one purchase per card. */
    FraudTraffic(long seed, int cardCount, long retentionMillis) {
        this.seed = seed;
        this.cardCount = cardCount;
        this.retentionMillis = retentionMillis;
        profileVersions = new int[cardCount];
        random = new SplittableRandom(seed);
        Arrays.setAll(segments, index -> new ByteWriter());
    }

    long getEventCount() {
        return eventCount;
    }

    long getWriteCount() {
        return writeCount;
    }

    ShardPosition getPosition() {
        return new ShardPosition(new CheckpointId(1, eventCount / EVENTS_PER_CHECKPOINT), getTime(eventCount));
    }

    /** Returns each shard's segment of the next checkpoint. */
    byte[][] generateCheckpoint() {
        for (int index = 0; index < EVENTS_PER_CHECKPOINT; index++) {
            generateEvent(eventCount++);
        }
        byte[][] entries = Arrays.stream(segments).map(ByteWriter::toByteArray).toArray(byte[][]::new);
        Arrays.stream(segments).forEach(segment -> segment.truncate(0));
        return entries;
    }

    private void generateEvent(long event) {
        int card = getCard(event);
        int merchant = drawMerchant();
        long expiry = getTime(event) + retentionMillis;
        boolean isPreload = event < cardCount;
        if (isPreload || !isHotCardEvent(event)) {
            put(
                    FraudEntries.createProfileKey(card),
                    FraudEntries.PROFILE_BYTES,
                    ++profileVersions[card],
                    State.NO_EXPIRY);
        }
        if (isSettled(event)) {
            put(FraudEntries.createTransactionKey(card, event), FraudEntries.TRANSACTION_BYTES, event, expiry);
        }
        if (isPreload || random.nextDouble() < 0.6) {
            put(
                    FraudEntries.createSeenCardKey(merchant, random.nextInt(cardCount)),
                    FraudEntries.SEEN_CARD_BYTES,
                    event,
                    expiry);
        }
        if (!isPreload && random.nextDouble() < 0.2) {
            put(
                    FraudEntries.createWindowKey(merchant, getTime(event) / WINDOW_MILLIS),
                    FraudEntries.WINDOW_BYTES,
                    event,
                    getTime(event) + WINDOW_MILLIS);
        }
        if (opensHold(event)) {
            put(FraudEntries.createHoldKey(card, event), FraudEntries.TRANSACTION_BYTES, event, State.NO_EXPIRY);
            put(createTimerKey(event), 0, 0, State.NO_EXPIRY);
        }
        long authorization = event - HOLD_LIFETIME_EVENTS;
        if (opensHold(authorization)) {
            Entries.writeAbsentCell(beginEntry(FraudEntries.createHoldKey(getCard(authorization), authorization)));
            Entries.writeAbsentCell(beginEntry(createTimerKey(authorization)));
        }
    }

    /** Returns a read of a profile or, less often, of an unexpired transaction. */
    Read drawHit() {
        long event = random.nextLong(eventCount);
        if (random.nextDouble() < 0.25 && isSettled(event) && getTime(event) + retentionMillis > getTime(eventCount)) {
            return new Read(
                    FraudEntries.createTransactionKey(getCard(event), event),
                    FraudEntries.createValue(FraudEntries.TRANSACTION_BYTES, event));
        }
        int card = toZipfCard(random.nextDouble());
        return new Read(
                FraudEntries.createProfileKey(card),
                FraudEntries.createValue(FraudEntries.PROFILE_BYTES, profileVersions[card]));
    }

    Read drawMiss() {
        return new Read(FraudEntries.createSeenCardKey(drawMerchant(), cardCount + random.nextInt(cardCount)), null);
    }

    private void put(ShardKey key, int valueLength, long number, long expiry) {
        Entries.writeCell(beginEntry(key), FraudEntries.createValue(valueLength, number), 0, valueLength, expiry);
    }

    private ByteWriter beginEntry(ShardKey key) {
        writeCount++;
        Entries.writeKey(segments[key.shard()], key.bytes(), 0, key.bytes().length);
        return segments[key.shard()];
    }

    private ShardKey createTimerKey(long event) {
        return FraudEntries.createTimerKey(getCard(event), event, getTime(event) + HOLD_MILLIS);
    }

    private int getCard(long event) {
        if (event < cardCount) {
            return (int) event;
        }
        return isHotCardEvent(event) ? 0 : toZipfCard(getUniform(event, 0));
    }

    private int toZipfCard(double uniform) {
        return (int) (cardCount * uniform * uniform);
    }

    /** Zipf with exponent 1; merchant 1 gets 6% of the traffic. */
    private int drawMerchant() {
        return (int) Math.pow(MERCHANT_COUNT, random.nextDouble());
    }

    private boolean isHotCardEvent(long event) {
        return getUniform(event, 1) < 0.05;
    }

    private boolean isSettled(long event) {
        return event < cardCount || getUniform(event, 2) < 0.75;
    }

    private boolean opensHold(long event) {
        return event >= cardCount && getUniform(event, 2) > 0.925;
    }

    private double getUniform(long event, int attribute) {
        return (HashCommon.murmurHash3(seed + 4 * event + attribute) >>> 11) * 0x1p-53;
    }

    private static long getTime(long event) {
        return START_MILLIS + event * CHECKPOINT_MILLIS / EVENTS_PER_CHECKPOINT;
    }
}
