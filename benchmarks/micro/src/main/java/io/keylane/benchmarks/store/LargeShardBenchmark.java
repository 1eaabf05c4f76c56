package io.keylane.benchmarks.store;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.format.Entries;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.store.ScanRange;
import io.keylane.store.ShardPosition;
import io.keylane.store.StateStore;
import io.keylane.store.StateStores;
import io.keylane.store.StoreMemory;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Fills one shard with entries that expire, in random key order. It then times the purge of an erasure, a copy to a second
 * store and a restore from that one to a third, and verifies each entry of the third. Two stores exist at a time.
 */
@Command(name = "large-shard-benchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class LargeShardBenchmark implements Callable<Integer> {
    private static final StoreMemory MEMORY = new StoreMemory(680 << 20, 512 << 20, 48 << 20);
    private static final int SHARD = 0;
    private static final int SEGMENT_BYTES = 1 << 20;
    private static final int ERASED_ENTRY_INTERVAL = 10_000;

    @Option(names = "--directory", required = true, description = "A new directory for the stores.")
    private Path directory;

    @Option(names = "--entries", required = true, description = "The number of entries.")
    private int entryCount;

    @Option(names = "--value-bytes", description = "The size of each value.")
    private int valueBytes = 1000;

    @Option(names = "--restore-only", description = "Omits the purge and the copy.")
    private boolean isRestoreOnly;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new LargeShardBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        Files.createDirectory(directory);
        try (StateStore source = openStore("source", 1)) {
            timeStep("fill", source, () -> writeEntries(source));
            if (!isRestoreOnly) {
                timeStep("purge", source, () -> source.purgeShards(List.of((long) SHARD))
                        .join());
                try (StateStore copy = openStore("copy", 1)) {
                    timeStep("copy", copy, () -> StoreCopies.copyShards(source, copy, false));
                }
            }
        }
        String lastName = isRestoreOnly ? "source" : "copy";
        if (!isRestoreOnly) {
            deleteStore("source");
        }
        try (StateStore last = openStore(lastName, 1);
                StateStore restored = openStore("restored", 2)) {
            timeStep("restore", restored, () -> StoreCopies.copyShards(last, restored, true));
            timeStep("verify", restored, () -> verifyEntries(restored));
        }
        deleteStore(lastName);
        deleteStore("restored");
        Files.delete(directory);
        return 0;
    }

    private StateStore openStore(String name, long hashSeed) {
        return StateStores.open(directory.resolve(name), MEMORY, hashSeed, new SimpleMeterRegistry());
    }

    private void deleteStore(String name) throws IOException {
        try (Stream<Path> files = Files.list(directory.resolve(name))) {
            for (Path file : files.toList()) {
                Files.delete(file);
            }
        }
        Files.delete(directory.resolve(name));
    }

    private static void timeStep(String name, StateStore store, Runnable step) {
        long startNanos = System.nanoTime();
        step.run();
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        System.gc();
        System.out.printf(
                "%s: s=%.1f shard_mb=%.0f heap_mb=%.0f%n",
                name,
                seconds,
                store.sumRunBytes(SHARD) / 1e6,
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() / 1e6);
    }

    /** An entry's index is its event time, and the TTL is {@code entryCount}. The last segment has the erasure's deletions. */
    private void writeEntries(StateStore store) {
        ByteWriter segment = new ByteWriter();
        for (int index = 0; index < entryCount; index++) {
            writeKey(segment, index);
            byte[] value = FraudEntries.createValue(valueBytes, index);
            Entries.writeCell(segment, value, 0, value.length, (long) index + entryCount);
            if (segment.getSize() >= SEGMENT_BYTES) {
                applySegment(store, segment, index);
            }
        }
        for (int index = 0; index < entryCount; index += ERASED_ENTRY_INTERVAL) {
            writeKey(segment, index);
            Entries.writeAbsentCell(segment);
        }
        applySegment(store, segment, entryCount - 1);
        while (!store.getDurablePosition(SHARD).equals(store.getPosition(SHARD))) {
            store.checkRunning();
            store.requestUrgentFlush(List.of((long) SHARD));
            LockSupport.parkNanos(1_000_000);
        }
    }

    private static void writeKey(ByteWriter segment, int index) {
        byte[] key = FraudEntries.createProfileKey(index).bytes();
        Entries.writeKey(segment, key, 0, key.length);
    }

    private static void applySegment(StateStore store, ByteWriter segment, long watermark) {
        var checkpoint =
                new CheckpointId(1, store.getPosition(SHARD).checkpoint().epoch() + 1);
        store.applySegment(SHARD, new ShardPosition(checkpoint, watermark), segment.toByteArray());
        segment.truncate(0);
    }

    private void verifyEntries(StateStore store) {
        int foundCount = 0;
        ByteWriter page = new ByteWriter();
        EntryCursor entry = new EntryCursor();
        byte[] key = new byte[0];
        for (boolean isLast = false; !isLast; page.truncate(0)) {
            byte[] fromKey = Arrays.copyOf(key, key.length + 1);
            isLast = store.scanEntries(SHARD, new ScanRange(fromKey, new byte[0], Integer.MAX_VALUE, 16 << 20), page);
            for (var reader = new ByteReader(page.getArray(), 0, page.getSize());
                    reader.getRemainingBytes() > 0;
                    foundCount++) {
                entry.readEntry(reader);
                key = Arrays.copyOfRange(page.getArray(), entry.getKeyOffset(), entry.getCellOffset());
                int index = (int) (entry.getExpiry() - entryCount);
                if (index % ERASED_ENTRY_INTERVAL == 0
                        || !Arrays.equals(
                                key, FraudEntries.createProfileKey(index).bytes())
                        || !Arrays.equals(
                                page.getArray(),
                                entry.getValueOffset(),
                                reader.getPosition(),
                                FraudEntries.createValue(valueBytes, index),
                                0,
                                valueBytes)) {
                    throw new IllegalStateException("The entry with index=%d is wrong or was erased".formatted(index));
                }
            }
        }
        int expectedCount = entryCount - 1 - (entryCount - 1) / ERASED_ENTRY_INTERVAL;
        if (foundCount != expectedCount) {
            throw new IllegalStateException(
                    "The shard has %d entries, expected %d".formatted(foundCount, expectedCount));
        }
    }
}
