package io.keylane.sketches;

import com.dynatrace.hash4j.distinctcount.UltraLogLog;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;

/** The estimates of recent sketches. Most records of a busy key change no register. Thread-safe; it holds at most 1.3 MB. */
final class EstimateCache {
    private static final int SLOT_COUNT = 4096;
    private static final Hasher64 HASHER = Hashing.komihash5_0();

    @SuppressWarnings("ArrayRecordComponent") // Entries are never compared.
    private record Entry(byte[] registers, double estimate) {}

    private final AtomicReferenceArray<Entry> entries = new AtomicReferenceArray<>(SLOT_COUNT);

    double computeEstimate(UltraLogLog sketch) {
        byte[] registers = sketch.getState();
        int slot = (int) HASHER.hashBytesToLong(registers) & (SLOT_COUNT - 1);
        Entry entry = entries.getAcquire(slot);
        if (entry == null || !Arrays.equals(entry.registers, registers)) {
            entry = new Entry(registers.clone(), sketch.getDistinctCountEstimate());
            entries.setRelease(slot, entry);
        }
        return entry.estimate;
    }
}
