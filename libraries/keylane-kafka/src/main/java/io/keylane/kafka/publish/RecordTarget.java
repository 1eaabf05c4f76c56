package io.keylane.kafka.publish;

import io.keylane.kafka.client.ClusterAdmin;
import io.keylane.kafka.client.ClusterView;

/** Adds the records of one publication to a stream's state, in order. */
public final class RecordTarget {
    private final StreamState state;
    private final ClusterAdmin admin;
    private String lastTopic = "";
    private long byteCount;

    RecordTarget(StreamState state, ClusterAdmin admin) {
        this.state = state;
        this.admin = admin;
    }

    public void appendRecord(String topic, int partition, OutputRecord record, int storedBytes) {
        registerTopic(topic);
        state.getOutput(topic, partition).appendRecord(record);
        byteCount += storedBytes;
    }

    /** Returns the size of the appended records as the engine stores them. */
    long getByteCount() {
        return byteCount;
    }

    /** Returns the count with which all writers of this stream distribute the records that name no partition. */
    public int getPartitionCount(String topic) {
        registerTopic(topic);
        return state.getPartitionCount(topic);
    }

    /**
     * Returns whether records for {@code partition} may go to another one, because the topic was recreated with fewer. It waits for the
     * brokers to agree. Sequences forbid it: partitions may be added before a takeover, which must repeat the selection.
     */
    public boolean canReplacePartition(String topic, int partition) {
        return partition >= getPartitionCount(topic)
                && !state.usesSequences(topic)
                && partition
                        >= admin.describeTopic(
                                        topic, current -> current.partitions().size() > partition)
                                .partitions()
                                .size();
    }

    /** Returns whether a former writer has published some of the following records of {@code topic}. */
    public boolean hasPublishedRecords(String topic) {
        return !state.selectOutputs(output -> output.isAheadOfRecords()
                        && output.getPartition().topic().equals(topic))
                .isEmpty();
    }

    /** A topic that the last progress record lacks is written in transactions. */
    void registerTopic(String name) {
        if (!name.equals(lastTopic) && !state.hasTopic(name)) {
            ClusterView.Topic topic = admin.describeTopic(name);
            state.addTopic(name, topic.id(), false, topic.partitions().size());
        }
        lastTopic = name;
    }
}
