package io.keylane.engine.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.engine.keyed.RecordLocation;
import io.keylane.protocol.SkippedRecord;
import io.keylane.protocol.format.KeyGroups;
import io.keylane.protocol.message.ExchangeMessage.RecordChunk;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ChunkSplitterTest {
    private static final int[] OWNERS = {0, 1, 2};

    @Test
    void routesRecordsToTheirOwnersInOrderWithoutSkippedOne() {
        var splitter = new ChunkSplitter(
                OWNERS,
                List.of("first", "second"),
                List.of(new SkippedRecord("second", 2, 7, 0), new SkippedRecord("first", 2, 8, 0)));

        List<RecordChunk> chunks =
                splitter.splitRecords(encodeRecords(IntStream.range(0, 30).toArray()), 5, 1);

        assertThat(chunks).extracting(RecordChunk::task).containsExactly(0, 1, 2);
        for (RecordChunk chunk : chunks) {
            int[] offsets = IntStream.range(0, 30)
                    .filter(offset -> offset != 7
                            && KeyGroups.getKeyGroup(new byte[] {(byte) offset}, OWNERS.length) == chunk.task())
                    .toArray();
            assertThat(chunk)
                    .usingRecursiveComparison()
                    .isEqualTo(new RecordChunk(chunk.task(), 5, encodeRecords(offsets), offsets.length, 1));
        }
    }

    /** Each record is in partition 2 of the second source, and has its offset as key and value. */
    private static byte[] encodeRecords(int[] offsets) {
        ByteWriter writer = new ByteWriter();
        for (int offset : offsets) {
            byte[] key = {(byte) offset};
            writer.writeVarLong(0);
            writer.writeSizedBytes(key, 0, 1);
            writer.writeVarLong(RecordLocation.encodePartition(1, 2, 2) + 1L);
            writer.writeVarLong(offset + 1L);
            writer.writeSizedBytes(key, 0, 1);
        }
        return writer.toByteArray();
    }
}
