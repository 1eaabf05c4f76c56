package io.keylane.engine.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.state.State;
import io.keylane.engine.cache.StateCache;
import io.keylane.engine.client.StateClient;
import io.keylane.engine.timer.TimerService;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.format.Entries;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.message.StorageMessage;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LargeSegmentTest {
    private static final int VALUE_BYTES = 4 << 20;
    private static final int ENTRY_COUNT = 19;

    @Test
    void allocatesOneCopyOfCachedEntriesInChunks() {
        int[] shards = {0};
        StateCache cache = new StateCache(1 << 20, 0);
        var timers = new TimerService(new SilentClient(), shards, new long[1], CheckpointId.INITIAL, 0, () -> {});
        List<StorageMessage.Segment> segments = new ArrayList<>();
        var epochs = new EpochQueue(
                0, shards, cache, timers, () -> 0, (epoch, watermark, drained, outbox) -> segments.addAll(drained));
        for (byte key = 0; key < ENTRY_COUNT; key++) {
            ByteWriter writer = new ByteWriter();
            Entries.writeKey(writer, new byte[] {key}, 0, 1);
            Entries.writeCell(writer, new byte[VALUE_BYTES], 0, VALUE_BYTES, State.NO_EXPIRY);
            EntryCursor entry = new EntryCursor();
            entry.readEntry(new ByteReader(writer.getArray()));
            cache.writeEntry(epochs.getOpenEpoch().getDirtyEntries(), 0, writer.getArray(), 0, entry);
        }
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long oldAllocatedBytes = threads.getCurrentThreadAllocatedBytes();

        epochs.closeEpoch(1);
        epochs.stageDrainedEpochs();

        long segmentBytes = (long) ENTRY_COUNT * VALUE_BYTES;
        assertThat(threads.getCurrentThreadAllocatedBytes() - oldAllocatedBytes).isLessThan(segmentBytes * 3 / 2);
        assertThat(segments).allMatch(chunk -> chunk.entries().length < EpochQueue.SEGMENT_CHUNK_BYTES + VALUE_BYTES);
        assertThat(segments.stream().mapToLong(chunk -> chunk.entries().length).sum())
                .isBetween(segmentBytes, segmentBytes + 1000);
    }

    private static final class SilentClient implements StateClient {
        @Override
        public void readEntry(Read read) {}

        @Override
        public void flushReads() {}

        @Override
        public void setReadFloor(CheckpointId floor) {}

        @Override
        public void scanEntries(
                int shard,
                CheckpointId floor,
                byte[] fromKey,
                byte[] toKey,
                int maxEntryCount,
                PageCallback callback) {}

        @Override
        public void close() {}
    }
}
