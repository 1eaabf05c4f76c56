package io.keylane.kafka.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordSpoolTest {
    private static final TopicPartition PARTITION = new TopicPartition("input", 0);
    private static final int LEADER_EPOCH = 7;

    @Test
    void readsFromAnySpooledOffsetWithinSizeLimit(@TempDir Path directory) throws IOException {
        var spool = new RecordSpool(directory);
        spool.addRecords(createResponse(10));
        spool.addRecords(createResponse(20));

        assertResponse(spool, 10, Integer.MAX_VALUE, 15, 10L, 12L);
        assertResponse(spool, 21, 1, 22, 20L);
        assertResponse(spool, 22, 1, 25, 22L);
        assertResponse(spool, 24, 1, 25);
        assertThat(spool.containsOffset(PARTITION, 9)).isFalse();
        assertThat(spool.containsOffset(PARTITION, 15)).isFalse();
        assertThat(spool.containsOffset(new TopicPartition("input", 1), 10)).isFalse();

        spool.clearRecords();
        assertThat(spool.readRecords(PARTITION, 10, 1)).isNull();
        assertThat(directory).isEmptyDirectory();
    }

    /** Responses of two partitions alternate, as while a producer writes records with expiring timestamps. */
    @Test
    void readsEachOfManySmallResponses(@TempDir Path directory) throws IOException {
        var spool = new RecordSpool(directory);
        List<TopicPartition> partitions = List.of(PARTITION, new TopicPartition("input", 1));
        int responseCount = 35_000;
        for (int index = 0; index < responseCount; index++) {
            for (TopicPartition partition : partitions) {
                spool.addRecords(createResponse(partition, partition.partition() + 5L * index));
            }
        }

        for (TopicPartition partition : partitions) {
            List<Long> baseOffsets = new ArrayList<>();
            for (long offset = partition.partition(); offset < spool.getEndOffset(partition.partition()); ) {
                FetchedRecords records = Objects.requireNonNull(spool.readRecords(partition, offset, 100_000));
                records.getBatches().forEach(batch -> baseOffsets.add(batch.baseOffset()));
                offset = records.getNextOffset();
            }
            assertThat(baseOffsets)
                    .isEqualTo(LongStream.range(0, responseCount)
                            .map(index -> partition.partition() + 5 * index)
                            .flatMap(startOffset -> LongStream.of(startOffset, startOffset + 2))
                            .boxed()
                            .toList());
        }
        spool.clearRecords();
    }

    @Test
    void hasNoOffsetThatItCouldNotWrite(@TempDir Path directory) {
        var spool = new RecordSpool(directory.resolve("missing"));

        assertThatIOException().isThrownBy(() -> spool.addRecords(createResponse(10)));
        assertThat(spool.containsOffset(PARTITION, 10)).isFalse();
    }

    private static void assertResponse(
            RecordSpool spool, long offset, int maxBytes, long expectedNextOffset, Long... expectedBaseOffsets) {
        FetchedRecords records = Objects.requireNonNull(spool.readRecords(PARTITION, offset, maxBytes));
        assertThat(records.getBatches()).map(RecordBatch::baseOffset).containsExactly(expectedBaseOffsets);
        assertThat(records.getNextOffset()).isEqualTo(expectedNextOffset);
        assertThat(records.getLastLeaderEpoch()).isEqualTo(LEADER_EPOCH);
    }

    private static FetchedRecords createResponse(long startOffset) {
        return createResponse(PARTITION, startOffset);
    }

    /** Returns two batches of two records, and a marker. */
    private static FetchedRecords createResponse(TopicPartition partition, long startOffset) {
        ByteBuffer log = ByteBuffer.allocate(4096);
        var record = new SimpleRecord(1000, new byte[1]);
        for (long offset = startOffset; offset < startOffset + 4; offset += 2) {
            log.put(MemoryRecords.withRecords(offset, Compression.NONE, LEADER_EPOCH, record, record)
                    .buffer());
        }
        MemoryRecords.writeEndTransactionalMarker(
                log,
                startOffset + 4,
                1000,
                LEADER_EPOCH,
                1,
                (short) 0,
                new EndTransactionMarker(ControlRecordType.COMMIT, 0));
        return new FetchedRecords(
                partition,
                startOffset,
                new FetchResponseData.PartitionData().setRecords(MemoryRecords.readableRecords(log.flip())));
    }
}
