package io.keylane.store.lsm.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.store.StoreFixtures.Segment;
import io.keylane.store.StoreSizes;
import io.keylane.store.disk.DataFile;
import io.keylane.store.key.KeyHasher;
import io.keylane.store.key.Keys;
import io.keylane.store.key.SortedCursor;
import io.keylane.store.lsm.core.MemoryBudget;
import io.keylane.store.memtable.ChunkPool;
import io.keylane.store.memtable.Memtable;
import io.keylane.store.memtable.ParsedSegment;
import io.keylane.store.run.IndexCache;
import io.keylane.store.run.Run;
import io.keylane.store.run.RunLayout;
import io.keylane.store.run.RunWriter;
import io.keylane.store.testing.SimulatedStoreDisk;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunComparisonTest {
    private static final KeyHasher HASHER = new KeyHasher(1);

    private final SimulatedStoreDisk disk = new SimulatedStoreDisk();
    private final DataFile file = new DataFile(disk, new SimpleMeterRegistry());

    @ParameterizedTest
    @CsvSource({"400, EQUAL", "401, DIFFERENT"})
    void acceptsMissingEntryOnlyIfExpiredAtEarlierHigherWatermark(long expiry, RunComparison.Result expected) {
        Run newerRun = writeRun(new Segment().put("b", "value"), 100);
        Run olderRun = writeRun(new Segment().put("a", "value", expiry), 400);
        olderRun.raiseReclaimedExpiry(400);
        var comparison = new RunComparison(HASHER, List.of(newerRun, olderRun), newerRun, 100);

        assertThat(comparison.compareNextKeys(10, List.of())).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"0, DIFFERENT", "10, DIFFERENT", "1000, UNVERIFIED"})
    void neverAcceptsLostTombstoneAfterHarmlessOnes(int harmlessCount, RunComparison.Result expected) {
        Segment tombstones = new Segment().delete("m").put("z", "value");
        for (int index = 0; index < harmlessCount; index++) {
            tombstones.delete("a" + index);
        }
        // Without its filter, the older run may contain any key.
        Run olderRun = writeRun(new Segment().put("a", "value").put("m", "value"), 0);
        var comparison = new RunComparison(
                HASHER, List.of(writeRun(tombstones, 0)), writeRun(new Segment().put("z", "value"), 0), 0);

        assertThat(comparison.compareNextKeys(2000, List.of(reopenRun(olderRun))))
                .isEqualTo(expected);
    }

    private Run reopenRun(Run run) {
        DataFile otherFile = new DataFile(disk, new SimpleMeterRegistry());
        return Run.openRun(otherFile, new IndexCache(otherFile, 4096), run.getReference());
    }

    private static Memtable createMemtable(Segment segment) {
        ParsedSegment parsed = new ParsedSegment(HASHER);
        parsed.parseEntries(segment.encode());
        Memtable memtable = new Memtable(new ChunkPool(256, Runnable::run), 0);
        memtable.appendSegment(segment.encode(), parsed);
        return memtable;
    }

    private Run writeRun(Segment segment, long watermark) {
        Memtable memtable = createMemtable(segment);
        RunLayout layout = new MemoryBudget(1 << 20, 1 << 20, 0, StoreSizes.DEFAULT).planLayout(0, 0);
        var writer = new RunWriter(
                file, new IndexCache(file, 4096), layout, 1, HASHER.seed(), new ByteWriter(), new LongArrayList());
        for (SortedCursor entry = memtable.openCursor(Keys.EMPTY, Keys.EMPTY); entry.advance(); ) {
            writer.addEntry(entry, 0, entry.getExpiry());
        }
        return writer.finishRun(watermark, watermark);
    }
}
