package io.keylane.storage.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.RepairMessage.SegmentBatch;
import io.keylane.protocol.message.StorageMessage.Client;
import io.keylane.protocol.message.StorageMessage.Segment;
import io.keylane.storage.replica.OrphanBuffer.PendingRequest;
import java.util.AbstractList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class OrphanBufferTest {
    private static final int SHARD_COUNT = 256;
    private static final int EPOCH_COUNT = 100;

    private int segmentAccessCount;

    private final List<Segment> segments = new AbstractList<>() {
        @Override
        public Segment get(int index) {
            segmentAccessCount++;
            return new Segment(index, new byte[0], new byte[0]);
        }

        @Override
        public int size() {
            return SHARD_COUNT;
        }
    };

    @Test
    void findsAndExpiresRequestsWithoutVisitingTheirSegments() {
        OrphanBuffer buffer = new OrphanBuffer();
        for (int epoch = 1; epoch <= EPOCH_COUNT; epoch++) {
            var batch = new SegmentBatch(new CheckpointId(1, epoch + 1), new CheckpointId(1, epoch), 0, segments);
            buffer.addRequest(new PendingRequest("worker", new Client(1, 1, 0), epoch, epoch, batch, 0));
        }
        long weightBytes = buffer.getWeightBytes();
        segmentAccessCount = 0;

        buffer.removeRequestsIf(request -> request.arrivalNanos() <= EPOCH_COUNT / 2);

        assertThat(buffer.findShards(request -> true).cardinality()).isEqualTo(SHARD_COUNT);
        assertThat(buffer.findShards(request -> request.arrivalNanos() <= EPOCH_COUNT / 2)
                        .cardinality())
                .isZero();
        assertThat(buffer.getSegmentCount()).isEqualTo(SHARD_COUNT * EPOCH_COUNT / 2);
        assertThat(buffer.getWeightBytes()).isEqualTo(weightBytes / 2);
        assertThat(segmentAccessCount).isZero();
    }
}
