package io.keylane.engine.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.state.State;
import io.keylane.engine.cache.StateCache;
import io.keylane.engine.staging.EpochStager;
import io.keylane.engine.timer.TimerService;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.format.Entries;
import io.keylane.protocol.message.MessageCodec;
import io.keylane.protocol.message.SegmentBlock;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.protocol.testing.SimulatedNode;
import io.keylane.stateclient.ClientContext;
import io.keylane.stateclient.ClientSettings;
import io.keylane.stateclient.FakeStorageNode;
import io.keylane.stateclient.ReadBatch;
import io.keylane.stateclient.StateClient;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class LargeSegmentTest {
    private static final int VALUE_BYTES = 4 << 20;
    private static final int ENTRY_COUNT = 19;

    @Test
    void allocatesOneCopyOfCachedEntriesInChunksAndOneMessagePerPart() {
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

            cache.writeEntry(epochs.getOpenEpoch().getDirtyEntries(), 0, key, writer.getArray(), 0, writer.getSize());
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
        assertOnePartAndOneMessageAreAllocated(segments);
    }

    /** Only the parts in the transport's backlog exist at one time, so the bound applies to each message. */
    private static void assertOnePartAndOneMessageAreAllocated(List<StorageMessage.Segment> chunks) {
        SimulatedCluster cluster = new SimulatedCluster(1);
        SimulatedNode worker = cluster.startNode("worker");
        var context = new ClientContext(
                worker.getMainLoop(),
                worker.getTransport(),
                new StorageMessage.Client(1, 1, 0),
                ClientSettings.DEFAULT);
        var stager = new EpochStager(
                context,
                new int[] {0},
                CheckpointId.INITIAL,
                FakeStorageNode.createPlacement(1, 1),
                new SimpleMeterRegistry());
        MessageCodec.loadTypes();
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        ByteWriter receivedEntries = new ByteWriter();
        AtomicLong oldAllocatedBytes = new AtomicLong();
        cluster.getNetwork().addInterceptor((sender, receiver, request) -> {
            ByteWriter message = new ByteWriter();
            MessageCodec.writeMessage(request, message);
            assertThat(threads.getCurrentThreadAllocatedBytes() - oldAllocatedBytes.get())
                    .isLessThan(VALUE_BYTES * 5L / 2);
            if (receiver.equals("storage-0")) {
                var decoded = (StorageMessage.StageRequest) MessageCodec.decodeMessage(message.toByteArray());
                decoded.decodeSegments().forEach(part -> receivedEntries.writeBytes(part.entries()));
            }
            oldAllocatedBytes.set(threads.getCurrentThreadAllocatedBytes());
            return null;
        });
        oldAllocatedBytes.set(threads.getCurrentThreadAllocatedBytes());

        stager.stageEpoch(1, 0, chunks, placementVersion -> {});

        assertThat(Arrays.mismatch(receivedEntries.toByteArray(), SegmentBlock.concatenateEntries(chunks)))
                .isEqualTo(-1);
    }

    private static final class SilentClient implements StateClient {
        @Override
        public void readEntries(ReadBatch batch) {}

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
                int maxBytes,
                boolean isTail,
                PageCallback callback) {}

        @Override
        public void close() {}
    }
}
