package io.keylane.endtoend;

import io.keylane.admin.Polling;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceOutput;
import io.keylane.api.connector.SourceReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/** Emits the offsets below {@code endOffset} from one partition that never ends, {@code recordsPerTick} every 10 ms. */
record OffsetSource(long endOffset, int recordsPerTick) implements Source<Long> {
    /** If this environment variable names a file, the source has fingerprints, which block until that file is deleted. */
    static final String FINGERPRINT_FILE_VARIABLE = "FINGERPRINT_FILE";

    private static final long TICK_MILLIS = 10;

    OffsetSource(long endOffset) {
        this(endOffset, 200);
    }

    @Override
    public List<PartitionOffset> discoverPartitions() {
        return List.of(new PartitionOffset(0, "offsets", 0));
    }

    @Override
    public Optional<String> computeFingerprint(PartitionOffset offset) {
        return Optional.ofNullable(System.getenv(FINGERPRINT_FILE_VARIABLE)).map(name -> {
            Path file = Path.of(name);
            Polling.waitUntil(Duration.ofMinutes(5), () -> Files.notExists(file));
            return Long.toString(offset.offset());
        });
    }

    @Override
    public SourceReader<Long> openReader(List<PartitionOffset> partitions, Runnable wakeUp) {
        ScheduledExecutorService clock = Executors.newSingleThreadScheduledExecutor();
        // The list omits a partition that has ended, as after a backfill.
        long startOffset = partitions.isEmpty() ? endOffset : partitions.get(0).offset();
        AtomicLong availableOffset = new AtomicLong(startOffset);
        Runnable tick = () -> {
            availableOffset.updateAndGet(offset -> Math.min(endOffset, offset + recordsPerTick));
            wakeUp.run();
        };
        var unused = clock.scheduleAtFixedRate(tick, 0, TICK_MILLIS, TimeUnit.MILLISECONDS);
        return new SourceReader<>() {
            private long nextOffset = startOffset;

            @Override
            public int pollRecords(SourceOutput<Long> output, int maxRecordCount) {
                int recordCount = (int) Math.max(0, Math.min(maxRecordCount, availableOffset.get() - nextOffset));
                LongStream.range(nextOffset, nextOffset + recordCount)
                        .forEach(offset -> output.emitRecord(0, offset, offset));
                nextOffset += recordCount;
                return recordCount;
            }

            @Override
            public void close() {
                clock.shutdownNow();
            }
        };
    }
}
