package io.keylane.store.disk.linux;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.store.StoreException;
import io.keylane.store.disk.Extent;
import io.keylane.store.disk.Extent.Residency;
import io.keylane.store.disk.FileStoreDisk;
import io.keylane.store.disk.RangeBatch;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@EnabledOnOs(OS.LINUX)
class BatchedReadsTest {
    private static final int EXTENT_BYTES = 2 << 20;

    /** The extent crosses the end of the mapping's first window. The file is sparse. */
    private static final long EXTENT_ADDRESS = (8L << 30) - EXTENT_BYTES / 2;

    private final SplittableRandom random = new SplittableRandom(1);
    private final byte[] content = new byte[EXTENT_BYTES];
    private final Extent extent = new Extent(EXTENT_ADDRESS, EXTENT_BYTES);
    private long nowMillis = -5000;
    private FileStoreDisk disk;
    private BatchedReads reads;

    @BeforeEach
    void writeExtent(@TempDir Path directory) throws IOException {
        disk = new FileStoreDisk(directory);
        random.nextBytes(content);
        disk.writeData(EXTENT_ADDRESS, content, 0, content.length);
        reads = new BatchedReads(directory.resolve("data"), disk, () -> nowMillis);
    }

    @AfterEach
    void closeFile() {
        reads.close();
        disk.close();
    }

    /** Checks the bytes of each range, and returns the number of device reads. */
    private int readRandomRanges(int rangeCount) throws IOException {
        RangeBatch batch = new RangeBatch(rangeCount);
        for (int range = 0; range < rangeCount; range++) {
            int length = 1 + random.nextInt(range % 100 == 99 ? EXTENT_BYTES : 5000);
            batch.addRange(extent, random.nextInt(EXTENT_BYTES - length + 1), length);
        }
        byte[][] results = new byte[rangeCount][];
        int deviceCount = reads.readRanges(batch, (range, length) -> results[range] = new byte[length]);
        for (int range = 0; range < rangeCount; range++) {
            int offset = batch.getOffset(range);
            assertThat(results[range]).isEqualTo(Arrays.copyOfRange(content, offset, offset + batch.getLength(range)));
        }
        return deviceCount;
    }

    @Test
    void readsNewExtentFromPageCache() throws IOException {
        assertThat(readRandomRanges(1000)).isZero();
        assertThat(extent.getResidency()).isEqualTo(Residency.CACHED);
    }

    @Test
    void readsUncachedExtentFromDeviceAndThenAdmitsIt() throws IOException {
        extent.setResidency(Residency.UNCACHED, nowMillis);
        assertThat(readRandomRanges(1000)).isEqualTo(1000);
        assertThat(extent.getResidency()).isEqualTo(Residency.LOADING);

        nowMillis += RangeReader.LOAD_TIME_MILLIS;
        assertThat(readRandomRanges(10)).isZero();
    }

    @Test
    void noticesFirstEvictionBySpotCheck() throws IOException {
        Extent neverRead = new Extent(0, EXTENT_BYTES);
        neverRead.setResidency(Residency.CACHED, nowMillis);
        RangeBatch batch = new RangeBatch(1);
        batch.addRange(neverRead, 100, 100);

        nowMillis += RangeReader.RESIDENCY_LIFETIME_MILLIS;
        assertThat(reads.readRanges(batch, (range, length) -> new byte[length])).isEqualTo(1);
        assertThat(neverRead.getResidency()).isEqualTo(Residency.UNCACHED);
    }

    /** Java code that touched these pages of the mapping would get a bus error. */
    @ParameterizedTest
    @EnumSource(names = {"CACHED", "UNCACHED"})
    void reportsCorruptionForRangesPastEndOfFile(Residency residency) throws IOException {
        extent.setResidency(residency, nowMillis);
        disk.truncateData(EXTENT_ADDRESS + EXTENT_BYTES / 2);
        assertThatThrownBy(() -> readRandomRanges(50))
                .isInstanceOfSatisfying(
                        StoreException.class, e -> assertThat(e.isCorruption()).isTrue());

        disk.writeData(EXTENT_ADDRESS, content, 0, content.length);
        readRandomRanges(50);
    }

    @Test
    void readsUncachedExtentWithoutDirectIo() throws IOException {
        RangeBatch batch = new RangeBatch(1);
        extent.setResidency(Residency.UNCACHED, nowMillis);
        batch.addRange(extent, 7, 100);
        byte[] result = new byte[100];
        try (RangeReader reader = new RangeReader(disk, new FileMapping(-1), new CacheAdmission(0), () -> null)) {
            reader.readRanges(batch, (range, length) -> result, nowMillis);
        }
        assertThat(result).isEqualTo(Arrays.copyOfRange(content, 7, 107));
    }

    @Test
    void leavesReadsToDiskIfNativeCallFails(@TempDir Path directory) {
        assertThat(BatchedReads.tryOpen(directory.resolve("missing"), disk)).isEmpty();
    }

    @Test
    void refusesReadsAfterClose() {
        reads.close();
        assertThatThrownBy(() -> readRandomRanges(2)).isInstanceOf(ClosedChannelException.class);
    }
}
