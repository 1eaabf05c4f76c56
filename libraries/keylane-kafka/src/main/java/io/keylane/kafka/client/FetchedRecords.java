package io.keylane.kafka.client;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;

/** The committed batches that one response has for one partition, with verified checksums and still compressed. */
public final class FetchedRecords {
    private final TopicPartition partition;
    private final long startOffset;
    private final int byteCount;
    private final List<DefaultRecordBatch> batches = new ArrayList<>();
    private final ReleaseState releaseState = new ReleaseState();
    private final boolean isAtEnd;
    private boolean isCopied;
    private long nextOffset;
    private long replicaId;
    private long maxRemovalMillis = Long.MIN_VALUE;
    private int lastLeaderEpoch = RecordBatch.NO_PARTITION_LEADER_EPOCH;

    /** A producer's batches are aborted from a listed first offset up to its next abort marker. */
    FetchedRecords(TopicPartition partition, long startOffset, FetchResponseData.PartitionData data) {
        this.partition = partition;
        this.startOffset = startOffset;
        byteCount = FetchResponse.recordsSize(data);
        nextOffset = startOffset;
        var aborts = new PriorityQueue<>(Comparator.comparingLong(FetchResponseData.AbortedTransaction::firstOffset));
        if (data.abortedTransactions() != null) {
            aborts.addAll(data.abortedTransactions());
        }
        Set<Long> abortedProducerIds = new HashSet<>();
        for (RecordBatch batch : FetchResponse.recordsOrFail(data).batches()) {
            batch.ensureValid();
            while (!aborts.isEmpty() && aborts.element().firstOffset() <= batch.lastOffset()) {
                abortedProducerIds.add(aborts.remove().producerId());
            }
            if (batch.isControlBatch()) {
                if (LogScanner.isMarker(batch, ControlRecordType.ABORT)) {
                    abortedProducerIds.remove(batch.producerId());
                }
            } else if (!batch.isTransactional() || !abortedProducerIds.contains(batch.producerId())) {
                batches.add(batch instanceof DefaultRecordBatch current ? current : convertLegacyBatch(batch));
            }
            Integer recordCount = batch.countOrNull();
            if (batch.baseOffset() > nextOffset
                    || (recordCount != null && recordCount < batch.nextOffset() - batch.baseOffset())) {
                maxRemovalMillis = Math.max(maxRemovalMillis, batch.maxTimestamp());
            }
            nextOffset = Math.max(nextOffset, batch.nextOffset());
            lastLeaderEpoch = batch.partitionLeaderEpoch();
        }
        isAtEnd = nextOffset >= data.lastStableOffset();
        // Queues count only byteCount, so a small slice must not keep a large response alive.
        if (FetchResponse.recordsOrFail(data) instanceof MemoryRecords slice
                && slice.buffer().hasArray()
                && slice.buffer().array().length / 2 > byteCount) {
            copyBatches();
        }
    }

    /** Copies {@code committedBatches}, which a {@link RecordSpool} has read. */
    FetchedRecords(
            TopicPartition partition,
            long startOffset,
            List<DefaultRecordBatch> committedBatches,
            long nextOffset,
            int lastLeaderEpoch) {
        this.partition = partition;
        this.startOffset = startOffset;
        this.nextOffset = nextOffset;
        this.lastLeaderEpoch = lastLeaderEpoch;
        byteCount = committedBatches.stream().mapToInt(RecordBatch::sizeInBytes).sum();
        isAtEnd = false;
        batches.addAll(committedBatches);
        copyBatches();
    }

    public TopicPartition getPartition() {
        return partition;
    }

    /** Returns the offset after all batches, which include markers and aborted or compacted records. */
    public long getNextOffset() {
        return nextOffset;
    }

    /** Returns the latest time of a batch that lacks records or follows missing offsets, or {@link Long#MIN_VALUE}. */
    public long getMaxRemovalMillis() {
        return maxRemovalMillis;
    }

    /** Returns a value that is equal for two responses only if they are from one copy of the log. */
    public long getReplicaId() {
        return replicaId;
    }

    /** {@code followerId} is -1 for the leader. The epoch distinguishes a broker that has meanwhile copied the log anew. */
    void setReplica(int leaderEpoch, int followerId) {
        replicaId = (long) leaderEpoch << Integer.SIZE | Integer.toUnsignedLong(followerId);
    }

    public ReleaseState getReleaseState() {
        return releaseState;
    }

    /** Returns whether the partition had no further committed record. */
    public boolean isAtEnd() {
        return isAtEnd;
    }

    public int getByteCount() {
        return byteCount;
    }

    /** Copies the batches out of the response's buffer, which also holds those of other partitions. */
    public void copyBatches() {
        if (isCopied) {
            return;
        }
        isCopied = true;
        ByteBuffer buffer = serializeBatches();
        batches.clear();
        MemoryRecords.readableRecords(buffer).batches().forEach(batch -> batches.add((DefaultRecordBatch) batch));
    }

    ByteBuffer serializeBatches() {
        ByteBuffer buffer = ByteBuffer.allocate(
                batches.stream().mapToInt(RecordBatch::sizeInBytes).sum());
        batches.forEach(batch -> batch.writeTo(buffer));
        return buffer.flip();
    }

    /** Returns {@link Long#MIN_VALUE} without a committed batch. */
    public long getMaxTimestamp() {
        return batches.stream().mapToLong(RecordBatch::maxTimestamp).max().orElse(Long.MIN_VALUE);
    }

    /** Returns the latest time of the first committed batch, or {@link Long#MIN_VALUE} without one. */
    public long getFirstTimestamp() {
        return batches.isEmpty() ? Long.MIN_VALUE : batches.get(0).maxTimestamp();
    }

    /** Returns the requested offset. The first batch may begin before it. */
    public long getStartOffset() {
        return startOffset;
    }

    List<DefaultRecordBatch> getBatches() {
        return batches;
    }

    public int getLastLeaderEpoch() {
        return lastLeaderEpoch;
    }

    /** Converts a batch that was written before Kafka 0.11. */
    private static DefaultRecordBatch convertLegacyBatch(RecordBatch batch) {
        MemoryRecordsBuilder builder = MemoryRecords.builder(
                ByteBuffer.allocate(DefaultRecordBatch.RECORD_BATCH_OVERHEAD + batch.sizeInBytes()),
                RecordBatch.MAGIC_VALUE_V2,
                Compression.NONE,
                batch.timestampType() == TimestampType.LOG_APPEND_TIME
                        ? TimestampType.LOG_APPEND_TIME
                        : TimestampType.CREATE_TIME,
                batch.baseOffset(),
                batch.maxTimestamp());
        batch.forEach(builder::append);
        return (DefaultRecordBatch) builder.build().batches().iterator().next();
    }
}
