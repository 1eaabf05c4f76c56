package io.keylane.engine.model;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** Appends records with skewed keys, late event times, jumps in event time and gaps in the offsets. */
public final class InputGenerator {
    private final InputLog<InputRecord> log;
    private final RandomGenerator random;
    private final int keyCount;
    private final double hotKeyProbability;
    private final int maxTimeStepMillis;
    private final int maxLatenessMillis;
    private final LongSupplier clock;
    private final Map<Integer, NavigableMap<Long, Long>> appendNanosByPartition = new HashMap<>();
    private long timeMillis;

    public InputGenerator(InputLog<InputRecord> log, RandomGenerator random, LongSupplier clock) {
        this.log = log;
        this.clock = clock;
        this.random = random;
        this.keyCount = Choices.chooseOne(random, 1, 3, 10, 40);
        this.hotKeyProbability = Choices.chooseOne(random, 0.0, 0.3, 0.8);
        this.maxTimeStepMillis = Choices.chooseOne(random, 1, 4, 30);
        this.maxLatenessMillis = Choices.chooseOne(random, 0, 10, 200);
        this.timeMillis = Choices.chooseOne(random, -300L, 0L, 1_700_000_000_000L);
    }

    public void appendRecords(int recordCount) {
        for (int index = 0; index < recordCount; index++) {
            int partition = random.nextInt(log.getPartitionCount());
            if (log.hasEnded(partition)) {
                continue;
            }
            timeMillis += random.nextInt(100) == 0 ? random.nextInt(1000) : random.nextInt(maxTimeStepMillis + 1);
            int keyIndex = random.nextDouble() < hotKeyProbability ? 0 : random.nextInt(keyCount);
            long eventTimeMillis = timeMillis - random.nextInt(maxLatenessMillis + 1);
            getAppendNanosByOffset(partition).put(log.getEndOffset(partition), clock.getAsLong());
            log.appendRecord(
                    partition, new InputRecord(partition, log.getEndOffset(partition), eventTimeMillis, keyIndex));
            if (random.nextInt(20) == 0) {
                log.appendMarker(partition);
            }
        }
    }

    /** Returns the time between the last record before {@code offset} and the next one, or the present if there is none. */
    long computeSilenceNanos(int partition, long offset) {
        Map.Entry<Long, Long> previous = getAppendNanosByOffset(partition).lowerEntry(offset);
        Map.Entry<Long, Long> next = getAppendNanosByOffset(partition).ceilingEntry(offset);
        return (next == null ? clock.getAsLong() : next.getValue()) - (previous == null ? 0 : previous.getValue());
    }

    InputLog<InputRecord> getLog() {
        return log;
    }

    private NavigableMap<Long, Long> getAppendNanosByOffset(int partition) {
        return appendNanosByPartition.computeIfAbsent(partition, unused -> new TreeMap<>());
    }
}
