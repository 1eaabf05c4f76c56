package io.keylane.kafka.client;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.jspecify.annotations.Nullable;

/** Reads ranges of a partition's batches with blocking calls, including markers and uncommitted batches. */
public final class LogScanner {
    /** The last version that identifies a topic by its name. */
    private static final short FETCH_VERSION = 12;

    private static final int FETCH_BYTES = 1 << 20;

    private LogScanner() {}

    /**
     * Passes the retained batches from {@code startOffset} to {@code endOffset}, exclusive, to {@code visitor} until it returns false.
     * {@code endOffset} must not exceed a confirmed high watermark: below that, all replicas have the same batches.
     */
    public static void scanBatches(
            RetryLoop retries,
            TopicPartition partition,
            long startOffset,
            long endOffset,
            Predicate<RecordBatch> visitor) {
        scanBatches(retries, partition, startOffset, endOffset, FETCH_BYTES, visitor);
    }

    /** Each request asks for {@code fetchBytes}, and gets at least one batch. */
    public static void scanBatches(
            RetryLoop retries,
            TopicPartition partition,
            long startOffset,
            long endOffset,
            int fetchBytes,
            Predicate<RecordBatch> visitor) {
        for (long offset = startOffset; offset < endOffset; ) {
            long fetchOffset = offset;
            FetchResponseData.PartitionData data = fetchBatches(retries, partition, offset, fetchBytes);
            Errors error = data == null ? Errors.LEADER_NOT_AVAILABLE : Errors.forCode(data.errorCode());
            if (data != null && error == Errors.NONE) {
                for (RecordBatch batch : FetchResponse.recordsOrFail(data).batches()) {
                    batch.ensureValid();
                    if (batch.baseOffset() >= endOffset || !visitor.test(batch)) {
                        return;
                    }
                    offset = batch.nextOffset();
                }
            } else if (error == Errors.OFFSET_OUT_OF_RANGE) {
                offset = Math.max(offset, findOffset(retries, partition, ListOffsetsRequest.EARLIEST_TIMESTAMP));
            } else {
                retries.recordError(error, "partition %s: %s".formatted(partition, error.message()));
            }
            if (offset == fetchOffset) {
                retries.waitBeforeRetry();
            }
        }
    }

    /** Returns whether {@code batch} is a marker of that type. Compaction may have emptied a control batch. */
    public static boolean isMarker(RecordBatch batch, ControlRecordType type) {
        if (!batch.isControlBatch()) {
            return false;
        }
        var records = batch.iterator();
        return records.hasNext() && ControlRecordType.parse(records.next().key()) == type;
    }

    /** Returns the first offset whose timestamp is at least {@code timestamp}, or -1. */
    public static long findOffset(RetryLoop retries, TopicPartition partition, long timestamp) {
        return Objects.requireNonNull(OffsetQuery.listLowerBounds(
                        retries, List.of(partition), new OffsetQuery.Target(timestamp, IsolationLevel.READ_UNCOMMITTED))
                .get(partition));
    }

    private static FetchResponseData.@Nullable PartitionData fetchBatches(
            RetryLoop retries, TopicPartition partition, long offset, int fetchBytes) {
        Node leader = retries.getClient().getView().findLeader(partition);
        var query = new FetchRequest.PartitionData(
                Uuid.ZERO_UUID, offset, FetchRequest.INVALID_LOG_START_OFFSET, fetchBytes, Optional.empty());
        var request = FetchRequest.Builder.forConsumer(FETCH_VERSION, 0, 1, Map.of(partition, query));
        FetchResponse response = leader == null ? null : retries.callBroker(leader, request, FetchResponse.class);
        return response == null || response.data().responses().isEmpty()
                ? null
                : response.data().responses().get(0).partitions().get(0);
    }
}
