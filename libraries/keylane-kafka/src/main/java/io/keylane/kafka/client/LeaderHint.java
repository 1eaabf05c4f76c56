package io.keylane.kafka.client;

import java.util.function.Consumer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ProduceResponse;

/** The successor that a former leader names in its error (KIP-951). {@code topicId} is zero in versions that use topic names. */
record LeaderHint(Uuid topicId, int partition, int leaderId, int leaderEpoch) {
    static void readHints(AbstractResponse response, Consumer<LeaderHint> listener) {
        if (response instanceof FetchResponse fetch) {
            fetch.data().responses().forEach(topic -> topic.partitions().stream()
                    .filter(data -> data.currentLeader().leaderId() >= 0)
                    .map(data -> new LeaderHint(
                            topic.topicId(),
                            data.partitionIndex(),
                            data.currentLeader().leaderId(),
                            data.currentLeader().leaderEpoch()))
                    .forEach(listener));
        } else if (response instanceof ProduceResponse produce) {
            for (var topic : produce.data().responses()) {
                for (var result : topic.partitionResponses()) {
                    var leader = result.currentLeader();
                    if (leader.leaderId() >= 0) {
                        listener.accept(new LeaderHint(
                                topic.topicId(), result.index(), leader.leaderId(), leader.leaderEpoch()));
                    }
                }
            }
        }
    }
}
