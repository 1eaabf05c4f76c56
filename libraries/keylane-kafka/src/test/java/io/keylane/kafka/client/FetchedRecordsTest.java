package io.keylane.kafka.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Responses that a current broker does not produce on request. */
class FetchedRecordsTest {
    private final ByteBuffer log = ByteBuffer.allocate(4096);
    private final FetchResponseData.PartitionData data = new FetchResponseData.PartitionData();

    @ParameterizedTest
    @CsvSource({"0, none", "0, gzip", "1, none", "1, gzip"})
    void readsLegacyFormats(byte magic, String compression) {
        log.put(MemoryRecords.withRecords(
                        magic,
                        4,
                        Compression.of(compression).build(),
                        createRecord("a"),
                        createRecord("b"),
                        createRecord("c"))
                .buffer());
        assertThat(readRecords(5, 7)).containsExactly("5:b", "6:c");
    }

    @Test
    void dropsOnlyAbortedTransactionAmongInterleavedOnes() {
        appendTransactionalRecord(0, 1, "committed");
        appendMarker(1, 1, ControlRecordType.COMMIT);
        appendTransactionalRecord(2, 1, "aborted");
        appendTransactionalRecord(3, 2, "other");
        appendTransactionalRecord(4, 1, "aborted");
        appendMarker(5, 1, ControlRecordType.ABORT);
        appendTransactionalRecord(6, 1, "again");
        data.setAbortedTransactions(List.of(
                new FetchResponseData.AbortedTransaction().setProducerId(1).setFirstOffset(2)));
        assertThat(readRecords(0, 7)).containsExactly("0:committed", "3:other", "6:again");
    }

    @Test
    void ignoresIncompleteLastBatch() {
        appendTransactionalRecord(0, 1, "a");
        appendTransactionalRecord(1, 1, "b");
        log.position(log.position() - 1);
        assertThat(readRecords(0, 1)).containsExactly("0:a");
    }

    @Test
    void refusesBatchWithWrongChecksum() {
        appendTransactionalRecord(0, 1, "a");
        log.put(log.position() - 2, (byte) 'b');
        assertThatThrownBy(() -> readRecords(0, 1)).isInstanceOf(CorruptRecordException.class);
    }

    @Test
    void keepsNoReferenceToResponseOfWhichItIsSmallPart() {
        appendTransactionalRecord(0, 1, "a");
        data.setRecords(MemoryRecords.readableRecords(log.flip()));
        FetchedRecords records = new FetchedRecords(new TopicPartition("input", 0), 0, data);

        Arrays.fill(log.array(), (byte) 0);

        assertThat(records.getBatches()).singleElement().matches(RecordBatch::isValid);
    }

    private static SimpleRecord createRecord(String value) {
        return new SimpleRecord(1000, value.getBytes(UTF_8));
    }

    private void appendTransactionalRecord(long offset, long producerId, String value) {
        log.put(MemoryRecords.withTransactionalRecords(
                        offset, Compression.NONE, producerId, (short) 0, 0, 0, createRecord(value))
                .buffer());
    }

    private void appendMarker(long offset, long producerId, ControlRecordType type) {
        MemoryRecords.writeEndTransactionalMarker(
                log, offset, 1000, 0, producerId, (short) 0, new EndTransactionMarker(type, 0));
    }

    private List<String> readRecords(long startOffset, long expectedNextOffset) {
        data.setRecords(MemoryRecords.readableRecords(log.flip()));
        FetchedRecords records = new FetchedRecords(new TopicPartition("input", 0), startOffset, data);
        assertThat(records.getNextOffset()).isEqualTo(expectedNextOffset);
        List<String> values = new ArrayList<>();
        try (RecordCursor cursor = new RecordCursor()) {
            cursor.openRecords(records);
            for (var record = cursor.readRecord(); record != null; record = cursor.readRecord()) {
                values.add(record.offset() + ":" + new String(record.value(), UTF_8));
            }
        }
        return values;
    }
}
