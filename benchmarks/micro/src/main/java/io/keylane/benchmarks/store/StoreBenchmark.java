package io.keylane.benchmarks.store;

import com.sun.management.OperatingSystemMXBean;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.format.StorageKeys;
import io.keylane.store.ScanRange;
import io.keylane.store.ShardPosition;
import io.keylane.store.StateStore;
import io.keylane.store.StateStores;
import io.keylane.store.StoreMemory;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Runs one replica's share of the fraud job against a store, and checks every read. It is not a JMH benchmark, because
 * most of a write's cost is on other threads and depends on minutes of history. All CPU of the process outside the
 * calling thread (flushes, compaction, garbage collection) counts toward writes, except that of the JIT compiler. Run
 * it with {@code -XX:-UseDynamicNumberOfCompilerThreads}, or compiler threads that end are counted.
 */
@Command(name = "store-benchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class StoreBenchmark implements Callable<Integer> {
    private static final int REPLICA_COUNT = 3;
    private static final double HITS_PER_EVENT = 1.1;
    private static final double MISSES_PER_EVENT = 0.9;
    private static final int TIMER_SCANS_PER_CHECKPOINT = 8;

    @Option(names = "--directory", required = true, description = "An empty directory for the store.")
    private Path directory;

    @Option(names = "--cache-mib", description = "The store's memory budget.")
    private long cacheMib = 680;

    @Option(names = "--off-heap-mib", description = "The store's off-heap budget.")
    private long offHeapMib = 16 << 10;

    @Option(names = "--cards", description = "Preloaded cards, with three entries each.")
    private int cardCount = 10_000_000;

    @Option(names = "--events", description = "Measured events.")
    private long eventCount = 33_000_000;

    @Option(names = "--retention-ms", description = "TTL of transactions and seen cards; 300 events take 1 ms.")
    private long retentionMillis = Duration.ofDays(120).toMillis();

    @Option(names = "--batch-size", description = "Keys per read batch.")
    private int batchSize = 400;

    @Option(names = "--flush-interval", description = "Checkpoints between calls of requestFlush.")
    private int flushInterval = 600;

    @Option(names = "--paced", description = "Starts a measured checkpoint every 100 ms, not as fast as possible.")
    private boolean isPaced;

    @Option(names = "--seed", description = "The seed of the traffic.")
    private long seed = new SecureRandom().nextLong();

    private final MeterRegistry meters = new SimpleMeterRegistry();
    private final OperationCost writes = new OperationCost(meters);
    private final OperationCost hits = new OperationCost(meters);
    private final OperationCost misses = new OperationCost(meters);
    private final OperationCost scans = new OperationCost(meters);
    private final Histogram applyMicros = new Histogram(2);
    private long segmentBytes;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new StoreBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() {
        FraudTraffic traffic = new FraudTraffic(seed, cardCount, retentionMillis);
        try (StateStore store =
                StateStores.open(directory, new StoreMemory(cacheMib << 20, offHeapMib << 20), seed, meters)) {
            while (traffic.getEventCount() < cardCount) {
                applySegments(store, traffic.generateCheckpoint(), traffic.getPosition());
            }
            flushStore(store);
            applyMicros.reset();
            segmentBytes = 0;
            long startEventCount = traffic.getEventCount();
            long startBackgroundNanos = getBackgroundCpuNanos();
            long startWrittenBytes = IoCounters.readProcessCounters().writtenBytes();
            double startStallSeconds = getStallSeconds();
            long startNanos = System.nanoTime();
            for (int checkpoint = 1; traffic.getEventCount() < startEventCount + eventCount; checkpoint++) {
                runCheckpoint(store, traffic, checkpoint);
                if (isPaced) {
                    long elapsedNanos = System.nanoTime() - startNanos;
                    LockSupport.parkNanos(
                            TimeUnit.MILLISECONDS.toNanos(checkpoint * FraudTraffic.CHECKPOINT_MILLIS) - elapsedNanos);
                }
            }
            System.out.printf(
                    "write stalls: %.2f s in %.1f s%n",
                    getStallSeconds() - startStallSeconds, (System.nanoTime() - startNanos) / 1e9);
            flushStore(store);
            printReport(
                    traffic.getEventCount() - startEventCount,
                    getBackgroundCpuNanos() - startBackgroundNanos,
                    IoCounters.readProcessCounters().writtenBytes() - startWrittenBytes);
            printLiveSize(store);
        }
        return 0;
    }

    private double getStallSeconds() {
        return meters.counter("keylane.store.write.stall.seconds").count();
    }

    private void runCheckpoint(StateStore store, FraudTraffic traffic, int checkpoint) {
        long previousWriteCount = traffic.getWriteCount();
        byte[][] segments = traffic.generateCheckpoint();
        writes.measureOperations(
                traffic.getWriteCount() - previousWriteCount,
                () -> applySegments(store, segments, traffic.getPosition()));
        measureReads(store, hits, traffic::drawHit, HITS_PER_EVENT);
        measureReads(store, misses, traffic::drawMiss, MISSES_PER_EVENT);
        long watermark = traffic.getPosition().watermark();
        ScanRange timers = new ScanRange(
                StorageKeys.getTimerUpperBound(watermark + 17_000),
                StorageKeys.getTimerUpperBound(Long.MAX_VALUE),
                64,
                1 << 16);
        scans.measureOperations(TIMER_SCANS_PER_CHECKPOINT, () -> {
            for (int index = 0; index < TIMER_SCANS_PER_CHECKPOINT; index++) {
                store.scanEntries(
                        (checkpoint * TIMER_SCANS_PER_CHECKPOINT + index) % FraudEntries.SHARD_COUNT,
                        timers,
                        new ByteWriter());
            }
        });
        if (checkpoint % flushInterval == 0) {
            store.requestFlush();
        }
    }

    private void applySegments(StateStore store, byte[][] segments, ShardPosition position) {
        long startNanos = System.nanoTime();
        for (int shard = 0; shard < segments.length; shard++) {
            store.applySegment(shard, position, segments[shard]);
            segmentBytes += segments[shard].length;
        }
        applyMicros.recordValue((System.nanoTime() - startNanos) / 1000);
    }

    private void measureReads(
            StateStore store, OperationCost cost, Supplier<FraudTraffic.Read> generator, double readsPerEvent) {
        int readCount = (int) (readsPerEvent * FraudTraffic.EVENTS_PER_CHECKPOINT / REPLICA_COUNT);
        ReadWorkload reads = new ReadWorkload(() -> drawPreferredRead(generator), readCount, batchSize);
        cost.measureOperations(readCount, () -> reads.executeReads(store));
        reads.verifyResults();
    }

    /** A node is the preferred replica of a third of its shards, and gets their reads. */
    private static FraudTraffic.Read drawPreferredRead(Supplier<FraudTraffic.Read> generator) {
        FraudTraffic.Read read = generator.get();
        while (read.key().shard() % REPLICA_COUNT != 0) {
            read = generator.get();
        }
        return read;
    }

    /** Also waits until compaction has stopped writing, so that no deferred work escapes the measurement. */
    static void flushStore(StateStore store) {
        store.requestFlush();
        long writtenBytes;
        do {
            writtenBytes = IoCounters.readProcessCounters().writtenBytes();
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(500));
        } while (IoCounters.readProcessCounters().writtenBytes() > writtenBytes
                || Arrays.stream(store.listShards())
                        .anyMatch(shard -> !store.getDurablePosition(shard).equals(store.getPosition(shard))));
    }

    private static long getBackgroundCpuNanos() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime()
                - OperationCost.getThreadCpuNanos()
                - getCompilerCpuNanos();
    }

    private static long getCompilerCpuNanos() {
        long cpuNanos = 0;
        for (File task : Objects.requireNonNull(new File("/proc/self/task").listFiles())) {
            try {
                if (Files.readString(task.toPath().resolve("comm")).contains("Compiler")) {
                    cpuNanos += Long.parseLong(
                            Files.readString(task.toPath().resolve("schedstat")).split(" ", 2)[0]);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return cpuNanos;
    }

    private void printReport(long measuredEventCount, long backgroundNanos, long writtenBytes) {
        double backgroundMicros = backgroundNanos / 1e3 / writes.getOperationCount();
        double writeMicros = writes.getMicrosPerOperation() + backgroundMicros;
        double writesPerEvent = (double) writes.getOperationCount() / measuredEventCount;
        double scansPerEvent = (double) scans.getOperationCount() / measuredEventCount;
        double eventMicros =
                REPLICA_COUNT * (writesPerEvent * writeMicros + scansPerEvent * scans.getMicrosPerOperation())
                        + HITS_PER_EVENT * hits.getMicrosPerOperation()
                        + MISSES_PER_EVENT * misses.getMicrosPerOperation();
        System.out.printf(
                "seed %d: %.2f writes per event, %.1f bytes per write%n",
                seed, writesPerEvent, (double) segmentBytes / writes.getOperationCount());
        System.out.printf(
                "write: %.3f us (%.3f apply, %.3f background), amplification %.2f%n",
                writeMicros, writes.getMicrosPerOperation(), backgroundMicros, (double) writtenBytes / segmentBytes);
        System.out.printf("hit: %s%nmiss: %s%ntimer scan: %s%n", hits, misses, scans);
        System.out.printf(
                "apply of a whole checkpoint: p50 %d us, p99 %d us, max %d us%n",
                applyMicros.getValueAtPercentile(50), applyMicros.getValueAtPercentile(99), applyMicros.getMaxValue());
        meters.getMeters().stream()
                .map(meter -> "%s=%.1f"
                        .formatted(
                                meter.getId().getName(),
                                meter.measure().iterator().next().getValue()))
                .sorted()
                .forEach(System.out::println);
        System.out.printf("per event, over three replicas: %.2f us%n", eventMicros);
    }

    private void printLiveSize(StateStore store) {
        long liveBytes = 0;
        long entryCount = 0;
        ByteWriter page = new ByteWriter();
        EntryCursor entry = new EntryCursor();
        for (long shard : store.listShards()) {
            long watermark = store.getPosition(shard).watermark();
            byte[] fromKey = new byte[0];
            for (boolean isLast = false; !isLast; ) {
                page.truncate(0);
                isLast =
                        store.scanEntries(shard, new ScanRange(fromKey, new byte[0], Integer.MAX_VALUE, 1 << 20), page);
                for (ByteReader reader = new ByteReader(page.getArray(), 0, page.getSize());
                        reader.getRemainingBytes() > 0; ) {
                    int start = reader.getPosition();
                    entry.readEntry(reader);
                    if (entry.isLive(watermark)) {
                        liveBytes += reader.getPosition() - start;
                        entryCount++;
                    }
                }
                if (!isLast) {
                    // The last key followed by a zero byte is the lowest key above it.
                    fromKey = new byte[entry.getKeyLength() + 1];
                    System.arraycopy(page.getArray(), entry.getKeyOffset(), fromKey, 0, entry.getKeyLength());
                }
            }
        }
        long diskBytes = Arrays.stream(Objects.requireNonNull(directory.toFile().listFiles()))
                .mapToLong(File::length)
                .sum();
        System.out.printf(
                "live: %d entries, %d MB; space amplification %.2f%n",
                entryCount, liveBytes / 1_000_000, (double) diskBytes / liveBytes);
    }
}
