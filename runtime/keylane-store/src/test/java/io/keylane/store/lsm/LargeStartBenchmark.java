package io.keylane.store.lsm;

import io.keylane.protocol.CheckpointId;
import io.keylane.store.RunExchange.Role;
import io.keylane.store.StateStore;
import io.keylane.store.StoreFixtures;
import io.keylane.store.StoreMemory;
import io.keylane.store.StoreRuntime;
import io.keylane.store.StoreSizes;
import io.keylane.store.disk.DataFile;
import io.keylane.store.disk.Extent;
import io.keylane.store.disk.FileStoreDisk;
import io.keylane.store.disk.RangeBatch;
import io.keylane.store.disk.StoreDisk;
import io.keylane.store.lsm.core.Manifest;
import io.keylane.store.lsm.core.MemoryBudget;
import io.keylane.store.run.RunBoundary;
import io.keylane.store.run.RunReference;
import io.keylane.store.run.SyntheticRun;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/**
 * Opens a store with the metadata of large shards, and prints its heap and the time until its filters and indexes are
 * loaded. It is among the tests because it needs the internal formats.
 *
 * <p>Arguments: an empty directory, the off-heap budget in GiB, the shard count, and the GB of each shard's time partitions.
 * Each read takes as many bytes from a file of 2 GiB.
 */
final class LargeStartBenchmark implements StoreDisk {
    private static final int PARTITION_COUNT = 4;
    private static final long[] OPEN_RUN_MEGABYTES = {16, 16, 16, 16, 128, 128, 128, 128, 1000, 1000};
    private static final long FILE_BYTES = 2L << 30;

    private final FileStoreDisk device;
    private final NavigableMap<Long, SyntheticRun> runsByAddress = new TreeMap<>();

    /** The directories follow the first {@code FILE_BYTES} of the file. */
    private final Map<Long, Long> fileAddressesOfDirectories = new HashMap<>();

    private final byte[] manifest;
    private long dataBytes;

    private LargeStartBenchmark(Path directory, MemoryBudget budget, int shardCount, long shardGigabytes) {
        long[] runMegabytes = Arrays.copyOf(OPEN_RUN_MEGABYTES, OPEN_RUN_MEGABYTES.length + PARTITION_COUNT);
        Arrays.fill(
                runMegabytes, OPEN_RUN_MEGABYTES.length, runMegabytes.length, 1000 * shardGigabytes / PARTITION_COUNT);
        device = new FileStoreDisk(directory);
        device.setCacheBypassed(true);
        byte[] chunk = new byte[1 << 20];
        new SplittableRandom(1).nextBytes(chunk);
        for (long address = 0; address < FILE_BYTES; address += chunk.length) {
            device.writeData(address, chunk, 0, chunk.length);
        }
        List<Manifest.ShardEntry> shards = new ArrayList<>();
        for (int shard = 0; shard < shardCount; shard++) {
            List<Manifest.RunEntry> runs = new ArrayList<>();
            for (long megabytes : runMegabytes) {
                RunReference run = addRun(new SyntheticRun(
                        dataBytes, megabytes * 1_000_000, budget.planLayout(2L << 40, megabytes * 1_000_000)));
                runs.add(new Manifest.RunEntry(
                        run,
                        RunBoundary.createAt(new CheckpointId(1, runMegabytes.length - runs.size())),
                        Long.MIN_VALUE));
            }
            shards.add(new Manifest.ShardEntry(
                    shard, StoreFixtures.createPosition(runMegabytes.length), false, false, false, runs));
        }
        device.syncData();
        manifest = new Manifest(1, shards, List.of()).encode();
    }

    private RunReference addRun(SyntheticRun run) {
        runsByAddress.put(dataBytes, run);
        byte[] directory = run.encodeDirectory();
        byte[] pages = Arrays.copyOf(directory, (int) DataFile.roundToPages(directory.length));
        fileAddressesOfDirectories.put(run.getDirectoryAddress(), device.getDataBytes());
        device.writeData(device.getDataBytes(), pages, 0, pages.length);
        dataBytes = run.getDirectoryAddress() + pages.length;
        return new RunReference(run.getDirectoryAddress(), directory.length, run.getSalt());
    }

    public static void main(String[] arguments) throws InterruptedException {
        StoreMemory memory = new StoreMemory(680 << 20, Long.parseLong(arguments[1]) << 30);
        int shardCount = Integer.parseInt(arguments[2]);
        StoreDisk disk = new LargeStartBenchmark(
                Path.of(arguments[0]),
                new MemoryBudget(memory.heapBytes(), memory.offHeapBytes(), 0, StoreSizes.DEFAULT),
                shardCount,
                Long.parseLong(arguments[3]));
        MeterRegistry meters = new SimpleMeterRegistry();
        ToDoubleFunction<String> gigabytes =
                name -> meters.get("keylane.store." + name + ".bytes").gauge().value() / 1e9;
        long startNanos = System.nanoTime();
        try (StateStore store =
                LsmStateStore.open(disk, memory, 1, StoreSizes.DEFAULT, StoreRuntime.createThreaded(), meters)) {
            for (int shard = 0; shard < shardCount; shard++) {
                store.getRunExchange().orElseThrow().setRole(shard, shard % 3 == 0 ? Role.PRODUCER : Role.CONSUMER);
            }
            for (double loaded = -1;
                    Math.abs(gigabytes.applyAsDouble("off.heap") - loaded) > 0.01;
                    Thread.sleep(2000)) {
                loaded = gigabytes.applyAsDouble("off.heap");
                System.out.printf(
                        "seconds=%.1f disk_gb=%.0f filter_gb=%.1f index_gb=%.1f off_heap_gb=%.1f%n",
                        (System.nanoTime() - startNanos) / 1e9,
                        gigabytes.applyAsDouble("disk.used"),
                        gigabytes.applyAsDouble("filter"),
                        gigabytes.applyAsDouble("index"),
                        loaded);
            }
            System.gc();
            System.out.printf(
                    "live_heap_mb=%d%n",
                    (Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory()) / 1_000_000);
        }
    }

    @Override
    public int readRanges(RangeBatch batch, RangeBatch.Handler handler) {
        RangeBatch fileRanges = new RangeBatch(batch.getRangeCount());
        fileRanges.bypassCache();
        for (int range = 0; range < batch.getRangeCount(); range++) {
            long address = fileAddressesOfDirectories.getOrDefault(
                    batch.getAddress(range), batch.getAddress(range) % FILE_BYTES);
            fileRanges.addRange(new Extent(address, batch.getLength(range)), 0, batch.getLength(range));
        }
        return device.readRanges(fileRanges, new RangeBatch.Handler() {
            private byte[] target;

            @Override
            public byte[] getTarget(int range, int length) {
                target = handler.getTarget(range, length);
                return target;
            }

            @Override
            public void handleRange(int range) {
                long address = batch.getAddress(range);
                if (!fileAddressesOfDirectories.containsKey(address)) {
                    runsByAddress.floorEntry(address).getValue().completeRead(address, target, batch.getLength(range));
                }
                handler.handleRange(range);
            }
        });
    }

    @Override
    public void readData(long address, byte[] target, int offset, int length) {
        throw new UnsupportedOperationException("All reads use readRanges");
    }

    @Override
    public void writeData(long address, byte[] source, int offset, int length) {
        throw new UnsupportedOperationException("The synthetic store is read-only");
    }

    @Override
    public void syncData() {}

    @Override
    public long getDataBytes() {
        return dataBytes;
    }

    @Override
    public void truncateData(long length) {}

    @Override
    public List<byte[]> readManifests() {
        return List.of(manifest);
    }

    @Override
    public void replaceManifest(byte[] newManifest) {
        device.replaceManifest(newManifest);
    }

    @Override
    public void close() {
        device.close();
    }
}
