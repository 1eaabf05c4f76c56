package io.keylane.benchmarks.store;

import fraudchecker.workload.Workload;
import io.keylane.store.StateStore;
import io.keylane.store.StateStores;
import io.keylane.store.StoreMemory;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Replays a workload of the checker against one store with {@link PaymentReplay}, and prints its costs per event for each
 * interval. It continues from the store's position, so one preloaded directory serves several runs. The store flushes and
 * merges all shards itself, which is the work of three nodes that copy runs.
 */
@Command(name = "scale-model-benchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class ScaleModelBenchmark implements Callable<Integer> {
    private static final int NODE_COUNT = 3;
    private static final int PREPARED_CHECKPOINT_COUNT = 3;

    @Option(names = "--directory", required = true, description = "The store's directory.")
    private Path directory;

    @Option(names = "--workload", required = true, description = "A workload file of the checker.")
    private Path workloadFile;

    @Option(names = "--set", description = "Overrides a property of the workload.")
    private Map<String, String> overrides = new HashMap<>();

    @Option(names = "--cache-mib", description = "The store's heap budget.")
    private long cacheMib = 680;

    @Option(names = "--off-heap-mib", description = "The store's off-heap budget.")
    private long offHeapMib = 16 << 10;

    @Option(names = "--shards", description = "The number of key groups.")
    private int shardCount = 24;

    @Option(names = "--events", required = true, description = "Events to replay.")
    private long eventCount;

    @Option(names = "--interval-events", description = "Events per line of output.")
    private long intervalEventCount = 5_000_000;

    @Option(names = "--rate", description = "The most events per second.")
    private long rate = 10_000_000;

    @Option(names = "--batch-size", description = "Keys per read batch.")
    private int batchSize = 140;

    @Option(names = "--live-size", description = "Ends with the purge of an erasure, and prints the size of the runs.")
    private boolean printsLiveSize;

    @Option(
            names = "--restore",
            description = "Starts with a restore of the store in this directory, with another hash seed.")
    private @Nullable Path restoredDirectory;

    private double peakUsedBytes;
    private double peakFileBytes;

    private final MeterRegistry meters = new SimpleMeterRegistry();
    private final Map<String, Double> previousTotals = new HashMap<>();

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new ScaleModelBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        Workload workload = Workload.loadFile(workloadFile, overrides);
        try (StateStore store = StateStores.open(
                directory,
                new StoreMemory(cacheMib << 20, offHeapMib << 20, 48 << 20),
                workload.seed() + (restoredDirectory == null ? 0 : 1),
                meters)) {
            if (restoredDirectory != null) {
                restoreShards(restoredDirectory, store);
            }
            replayEvents(
                    new PaymentReplay(workload, store, shardCount, batchSize),
                    store.getPosition(0).checkpoint().epoch());
            StoreBenchmark.flushStore(store);
            System.out.printf("peak_used_mb=%.0f peak_file_mb=%.0f%n", peakUsedBytes / 1e6, peakFileBytes / 1e6);
            if (printsLiveSize) {
                long startNanos = System.nanoTime();
                store.purgeShards(Arrays.stream(store.listShards()).boxed().toList())
                        .join();
                System.out.printf(
                        "live_mb=%.0f purge_s=%.1f%n",
                        readMeter("disk.used.bytes") / 1e6, (System.nanoTime() - startNanos) / 1e9);
            }
        }
        return 0;
    }

    private static void restoreShards(Path sourceDirectory, StateStore target) {
        try (StateStore source =
                StateStores.open(sourceDirectory, new StoreMemory(16 << 20, 16 << 20), 0, new SimpleMeterRegistry())) {
            StoreCopies.copyShards(source, target, true);
        }
    }

    private void replayEvents(PaymentReplay replay, long startEpoch) {
        ArrayDeque<CompletableFuture<Runnable>> checkpoints = new ArrayDeque<>();
        long startNanos = System.nanoTime();
        for (long count = 1; count <= eventCount / PaymentReplay.EVENTS_PER_CHECKPOINT; count++) {
            while (checkpoints.size() < PREPARED_CHECKPOINT_COUNT) {
                long epoch = startEpoch + count + checkpoints.size();
                checkpoints.add(CompletableFuture.supplyAsync(() -> replay.prepareCheckpoint(epoch)));
            }
            checkpoints.remove().join().run();
            peakUsedBytes = Math.max(peakUsedBytes, readMeter("disk.used.bytes"));
            peakFileBytes = Math.max(peakFileBytes, readMeter("disk.file.bytes"));
            long replayedCount = count * PaymentReplay.EVENTS_PER_CHECKPOINT;
            LockSupport.parkNanos((long) (1e9 * replayedCount / rate) - (System.nanoTime() - startNanos));
            if (replayedCount % intervalEventCount == 0) {
                printInterval(
                        replay,
                        (startEpoch + count) * PaymentReplay.EVENTS_PER_CHECKPOINT,
                        System.nanoTime() - startNanos);
            }
        }
    }

    /** Reads and CPU time are per event, and summed over three nodes. */
    private void printInterval(PaymentReplay replay, long endEvent, long elapsedNanos) {
        double nodeEventCount = (double) intervalEventCount / NODE_COUNT;
        double flushedBytes = takeIncrease("flushed.bytes");
        StringBuilder line = new StringBuilder(
                "events=%.1fM s=%.0f reads=%.3f device_reads=%.3f lookup_us=%.2f apply_us=%.2f background_us=%.2f stall_s=%.2f write_amplification=%.1f"
                        .formatted(
                                endEvent / 1e6,
                                elapsedNanos / 1e9,
                                takeIncrease("disk.reads") / nodeEventCount,
                                takeIncrease("device.reads") / nodeEventCount,
                                takeIncrease("lookup", replay.getLookupCpuNanos() / 1e3) / nodeEventCount,
                                takeIncrease("apply", replay.getApplyCpuNanos() / 1e3) / nodeEventCount,
                                takeIncrease("background", sumBackgroundCpuNanos() / 1e3) / intervalEventCount,
                                takeIncrease("write.stall.seconds"),
                                1 + takeIncrease("compacted.bytes") / flushedBytes));
        for (String name :
                List.of("disk.used", "disk.file", "metadata", "filter", "index", "entry.cache", "table.cache")) {
            line.append(" %s_mb=%.1f".formatted(name, readMeter(name + ".bytes") / 1e6));
        }
        System.out.println(line.append(" runs=%.0f".formatted(readMeter("runs"))));
    }

    private static long sumBackgroundCpuNanos() {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        return Arrays.stream(threads.dumpAllThreads(false, false, 0))
                .filter(thread -> thread.getThreadName().startsWith("keylane-store-"))
                .mapToLong(thread -> threads.getThreadCpuTime(thread.getThreadId()))
                .sum();
    }

    private double takeIncrease(String meterName) {
        return takeIncrease(meterName, readMeter(meterName));
    }

    private double takeIncrease(String name, double total) {
        return total - Objects.requireNonNullElse(previousTotals.put(name, total), 0.0);
    }

    private double readMeter(String name) {
        return meters.find("keylane.store." + name).meters().stream()
                .mapToDouble(meter -> meter.measure().iterator().next().getValue())
                .sum();
    }
}
