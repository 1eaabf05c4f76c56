package io.keylane.kafka;

import io.keylane.kafka.client.RecordCursor;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;

/**
 * Stands for a large record in a {@link MergeWindow}, without its value and headers. The reader fetches the record again when it is next.
 * Its estimated size is that of the record, so the merge has the same order.
 */
final class RecordStub extends ConsumerRecord<byte[], byte[]> {
    RecordStub(ConsumerRecord<byte[], byte[]> record) {
        super(
                record.topic(),
                record.partition(),
                record.offset(),
                record.timestamp(),
                record.timestampType(),
                record.serializedKeySize(),
                record.serializedValueSize() + (int) RecordCursor.estimateHeaderBytes(record),
                record.key(),
                null,
                new RecordHeaders(),
                record.leaderEpoch());
    }
}
