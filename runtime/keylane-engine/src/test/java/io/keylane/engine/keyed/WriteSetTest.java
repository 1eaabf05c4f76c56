package io.keylane.engine.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.state.State;
import io.keylane.engine.cache.StateCache;
import io.keylane.engine.epoch.EpochQueue;
import io.keylane.engine.flow.EffectBudget;
import io.keylane.engine.flow.LargeRecordBudget;
import io.keylane.engine.timer.TimerService;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.format.Entries;
import java.util.List;
import org.junit.jupiter.api.Test;

class WriteSetTest {
    @Test
    void keepsLargeWritesInSmallArrays() {
        int entryCount = 200;
        byte[] value = new byte[100_000];
        WriteSet writeSet = new WriteSet();

        for (int index = 0; index < entryCount; index++) {
            putValue(writeSet, index, value);
        }

        assertThat(writeSet.getStateBytes()).isGreaterThan(entryCount * value.length);
        assertThat(writeSet.entryChunks.stream().map(chunk -> chunk.getArray().length))
                .allMatch(arrayBytes -> arrayBytes <= 4 << 20);
        for (int index = 0; index < entryCount; index++) {
            assertThat(writeSet.findCell(new byte[] {(byte) index})).hasSizeGreaterThan(value.length);
        }
    }

    /** A refusal ends the scan of a clear early, so the check after the last callback must fail too. */
    @Test
    void keepsRefusalAfterOverwrittenEntriesAreRemoved() {
        int heapBytes = 1 << 20;
        EffectBudget budget = new EffectBudget(Long.MAX_VALUE, 1, heapBytes);
        LargeRecordBudget largeRecords = budget.startAttempt(0, 1, List.of());
        largeRecords.tryReserve(new LargeRecordBudget.Reservation(1, 0, 0), heapBytes / 5);
        int[] shards = {0};
        var timers = new TimerService(null, shards, new long[1], CheckpointId.INITIAL, 0, () -> {});
        var epochs = new EpochQueue(0, shards, new StateCache(heapBytes, 0), timers, () -> 0, null);
        Invocation invocation = new Invocation(null, epochs.getOpenEpoch(), "", 0, 1, Invocation.NO_SENDER, 0);
        WriteSet writeSet = new WriteSet();
        putValue(writeSet, 0, new byte[heapBytes / 5]);
        assertThat(writeSet.tryReserveMemory(largeRecords, invocation)).isFalse();

        putValue(writeSet, 0, new byte[heapBytes / 10]);
        writeSet.checkSize(budget);

        assertThat(largeRecords.needsReservation(writeSet.getStateBytes())).isFalse();
        assertThat(writeSet.tryReserveMemory(largeRecords, invocation)).isFalse();
    }

    @Test
    void removesOverwrittenEntriesBeforeTheyNeedReservation() {
        int heapBytes = 1 << 20;
        LargeRecordBudget largeRecords = new EffectBudget(Long.MAX_VALUE, 1, heapBytes).startAttempt(0, 1, List.of());
        WriteSet writeSet = new WriteSet();

        for (int index = 0; index < 100; index++) {
            putValue(writeSet, 0, new byte[1000]);
            assertThat(writeSet.tryReserveMemory(largeRecords, null)).isTrue();
        }

        assertThat(writeSet.getStateBytes()).isLessThan(heapBytes / 32);
    }

    private static void putValue(WriteSet writeSet, int index, byte[] value) {
        byte[] key = {(byte) index};
        Entries.writeCell(writeSet.beginEntry(key, key.length, false), value, 0, value.length, State.NO_EXPIRY);
    }
}
