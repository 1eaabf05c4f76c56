package io.keylane.kafka.client;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.apache.kafka.clients.FetchSessionHandler;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;

/** One topic's fetch session with one broker (KIP-227): requests and responses omit the partitions that have not changed. */
final class FetchSession {
    /** The first version with topic ids, of Kafka 3.1. */
    static final short MIN_VERSION = 13;

    private final FetchSessionHandler handler;

    /** What the omission of each partition means. A new reader needs those offsets too. */
    private final Map<Integer, PartitionData> unchangedDataByPartition = new HashMap<>();

    FetchSession(int nodeId) {
        handler = new FetchSessionHandler(new LogContext(), nodeId);
    }

    /** {@code createRequest} receives the changed ones of {@code partitions}. {@link #readResponse} must follow. */
    FetchRequest.Builder beginFetch(
            Map<TopicPartition, FetchRequest.PartitionData> partitions,
            Function<Map<TopicPartition, FetchRequest.PartitionData>, FetchRequest.Builder> createRequest) {
        FetchSessionHandler.Builder builder = handler.newBuilder(partitions.size(), false);
        partitions.forEach(builder::add);
        FetchSessionHandler.FetchRequestData changes = builder.build();
        return createRequest
                .apply(changes.toSend())
                .metadata(changes.metadata())
                .removed(changes.toForget());
    }

    /** Returns the data by partition, also of the omitted ones. It is empty if the call has failed or the broker has lost the session. */
    Map<Integer, PartitionData> readResponse(@Nullable FetchResponse response) {
        if (response == null) {
            handler.handleError(DisconnectException.INSTANCE);
            return Map.of();
        }
        if (!handler.handleResponse(response, MIN_VERSION)) {
            return Map.of();
        }
        Map<Integer, PartitionData> dataByPartition = new HashMap<>(unchangedDataByPartition);
        for (var topic : response.data().responses()) {
            for (PartitionData data : topic.partitions()) {
                dataByPartition.put(data.partitionIndex(), data);
                unchangedDataByPartition.put(
                        data.partitionIndex(),
                        new PartitionData()
                                .setHighWatermark(data.highWatermark())
                                .setLastStableOffset(data.lastStableOffset()));
            }
        }
        return dataByPartition;
    }
}
