package io.keylane.kafka.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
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

/** Reads ranges of batches with blocking calls, including markers and uncommitted batches. The partitions of a leader share each request. */
public final class LogScanner {
    /** The last version that identifies a topic by its name. */
    private static final short FETCH_VERSION = 12;

    private static final int FETCH_BYTES = 1 << 20;

    private static final int MAX_RESPONSE_BYTES = 8 << 20;

    /** The unread part of one partition's range. */
    private static final class Range {
        final long endOffset;
        final Predicate<RecordBatch> visitor;
        long offset;
        int fetchBytes;

        Range(long offset, long endOffset, int fetchBytes, Predicate<RecordBatch> visitor) {
            this.offset = offset;
            this.endOffset = endOffset;
            this.fetchBytes = fetchBytes;
            this.visitor = visitor;
        }
    }

    private final Map<TopicPartition, Range> ranges = new LinkedHashMap<>();
    private final int initialFetchBytes;

    /** A request asks for {@code initialFetchBytes} of each partition, and for more where that has returned no whole batch. */
    public LogScanner(int initialFetchBytes) {
        this.initialFetchBytes = initialFetchBytes;
    }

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
        var scanner = new LogScanner(FETCH_BYTES);
        scanner.addRange(partition, startOffset, endOffset, visitor);
        while (!scanner.ranges.isEmpty()) {
            scanner.advanceRanges(retries);
        }
    }

    /** The parameters are those of {@link #scanBatches}. A partition has at most one range. */
    public void addRange(TopicPartition partition, long startOffset, long endOffset, Predicate<RecordBatch> visitor) {
        if (startOffset < endOffset) {
            ranges.put(partition, new Range(startOffset, endOffset, initialFetchBytes, visitor));
        }
    }

    /** Fetches until a range has advanced. Returns whether any is unfinished. */
    public boolean advanceRanges(RetryLoop retries) {
        while (!ranges.isEmpty() && !fetchRanges(retries)) {
            retries.waitBeforeRetry();
        }
        ranges.values().removeIf(range -> range.offset >= range.endOffset);
        return !ranges.isEmpty();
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

    /** Sends one request to each leader, and returns whether a range has advanced. */
    private boolean fetchRanges(RetryLoop retries) {
        Map<Node, Map<TopicPartition, FetchRequest.PartitionData>> queriesByLeader = new HashMap<>();
        ranges.forEach((partition, range) -> {
            Node leader = retries.getClient().getView().findLeader(partition);
            if (leader != null) {
                var query = new FetchRequest.PartitionData(
                        Uuid.ZERO_UUID,
                        range.offset,
                        FetchRequest.INVALID_LOG_START_OFFSET,
                        range.fetchBytes,
                        Optional.empty());
                queriesByLeader
                        .computeIfAbsent(leader, unused -> new LinkedHashMap<>())
                        .put(partition, query);
            }
        });
        List<BrokerCall> calls = new ArrayList<>();
        queriesByLeader.forEach((leader, queries) -> {
            var request = FetchRequest.Builder.forConsumer(FETCH_VERSION, 0, 1, queries)
                    .setMaxBytes(MAX_RESPONSE_BYTES / queriesByLeader.size());
            calls.add(retries.getClient().startCall(leader, request));
        });
        Map<TopicPartition, FetchResponseData.PartitionData> results = new HashMap<>();
        for (BrokerCall call : calls) {
            FetchResponse response = retries.awaitResponse(call, FetchResponse.class, view -> false);
            if (response != null) {
                results.putAll(response.responseData(Map.of(), FETCH_VERSION));
            }
        }
        boolean hasAdvanced = false;
        for (var entry : ranges.entrySet()) {
            long fetchOffset = entry.getValue().offset;
            readResult(retries, entry.getKey(), entry.getValue(), results.get(entry.getKey()));
            hasAdvanced |= entry.getValue().offset > fetchOffset;
        }
        return hasAdvanced;
    }

    private static void readResult(
            RetryLoop retries, TopicPartition partition, Range range, FetchResponseData.@Nullable PartitionData data) {
        Errors error = data == null ? Errors.LEADER_NOT_AVAILABLE : Errors.forCode(data.errorCode());
        if (data != null && error == Errors.NONE) {
            long fetchOffset = range.offset;
            for (RecordBatch batch : FetchResponse.recordsOrFail(data).batches()) {
                batch.ensureValid();
                if (batch.baseOffset() >= range.endOffset || !range.visitor.test(batch)) {
                    range.offset = range.endOffset;
                    return;
                }
                range.offset = batch.nextOffset();
            }
            // Only the first partition with records gets a batch that exceeds its limit.
            if (range.offset == fetchOffset) {
                range.fetchBytes = Math.min(FETCH_BYTES, 2 * range.fetchBytes);
            }
        } else if (error == Errors.OFFSET_OUT_OF_RANGE) {
            range.offset =
                    Math.max(range.offset, findOffset(retries, partition, ListOffsetsRequest.EARLIEST_TIMESTAMP));
        } else {
            // A broker whose queue of remote reads is full reports an unknown error, which KafkaConsumer also retries.
            retries.recordError(
                    error == Errors.UNKNOWN_SERVER_ERROR ? Errors.REQUEST_TIMED_OUT : error,
                    "partition %s: %s".formatted(partition, error.message()));
        }
    }
}
