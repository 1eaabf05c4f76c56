package io.keylane.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.RepairMessage.SegmentBatch;
import io.keylane.protocol.message.StorageMessage.Segment;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogFileTest {
    private final LogFile file = new LogFile(1, 1);

    @Test
    void sharesShardListOfSuccessiveEpochs() {
        int[] first = addBatch(1, 0, 1, 2);
        int[] other = addBatch(1, 3, 4);

        assertThat(addBatch(2, 0, 1, 2)).isSameAs(first).containsExactly(0, 1, 2);
        assertThat(addBatch(2, 3, 4)).isSameAs(other);
        assertThat(addBatch(3, 0, 2)).containsExactly(0, 2);
    }

    private int[] addBatch(long epoch, int... shards) {
        List<Segment> segments = Arrays.stream(shards)
                .mapToObj(shard -> new Segment(shard, new byte[0], new byte[0]))
                .toList();
        var batch = new SegmentBatch(new CheckpointId(1, epoch), new CheckpointId(1, epoch - 1), 0, segments);
        return file.addEntry(file.getEntries().size(), new LogRecord.Segments(batch))
                .getShards();
    }
}
