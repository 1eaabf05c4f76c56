package io.keylane.benchmarks.store;

import io.keylane.store.StateStore;
import io.keylane.store.StateStores;
import io.keylane.store.StoreMemory;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/** The time of one lookup in a store of six million entries that receives no writes. */
@State(Scope.Benchmark)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Fork(
        value = 1,
        jvmArgs = {"-Xms1g", "-Xmx1g", "-XX:+UseParallelGC", "-XX:+UseTransparentHugePages"})
@Warmup(iterations = 2, time = 2)
@Measurement(iterations = 3, time = 2)
@SuppressWarnings("NullAway.Init") // JMH initializes the fields.
public class StoreReadBenchmark {
    private static final int CARD_COUNT = 2_000_000;
    private static final int READ_COUNT = 1 << 19;

    @Param({"true", "false"})
    public boolean isHit;

    @Param({"1", "400"})
    public int batchSize;

    private Path directory;
    private StateStore store;
    private ReadWorkload reads;

    @Setup
    public void loadStore() throws IOException {
        directory = Files.createTempDirectory("keylane-store-benchmark");
        store = StateStores.open(directory, new StoreMemory(160 << 20, 16L << 30), 1, new SimpleMeterRegistry());
        FraudTraffic traffic = new FraudTraffic(
                new SecureRandom().nextLong(), CARD_COUNT, Duration.ofDays(120).toMillis());
        while (traffic.getEventCount() < CARD_COUNT) {
            byte[][] segments = traffic.generateCheckpoint();
            for (int shard = 0; shard < segments.length; shard++) {
                store.applySegment(shard, traffic.getPosition(), segments[shard]);
            }
        }
        reads = new ReadWorkload(isHit ? traffic::drawHit : traffic::drawMiss, READ_COUNT, batchSize);
    }

    @Benchmark
    @OperationsPerInvocation(READ_COUNT)
    public void readCells() {
        reads.executeReads(store);
    }

    @TearDown(Level.Iteration)
    public void verifyResults() {
        reads.verifyResults();
    }

    @TearDown
    public void deleteStore() throws IOException {
        store.close();
        for (File file : Objects.requireNonNull(directory.toFile().listFiles())) {
            Files.delete(file.toPath());
        }
        Files.delete(directory);
    }
}
