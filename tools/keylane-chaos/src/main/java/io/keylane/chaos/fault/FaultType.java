package io.keylane.chaos.fault;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The kinds of fault. Each one except {@link #STORAGE_NODE_LOSS} ends after its duration. */
public enum FaultType {
    KILL,
    /** A worker gets SIGTERM, hands its tasks over and joins again. */
    TERMINATION,
    PAUSE,
    /** A node is stopped for 95% of the time. */
    THROTTLE,
    PARTITION,
    /** The node receives nothing from its peers, but they receive its messages. */
    INBOUND_PARTITION,
    OUTBOUND_PARTITION,
    WIPE,
    /** The node restarts on an older copy of its data directory. */
    REWIND,
    CORRUPTION,
    LATENCY_SPIKE,
    BROKER_RESTART,
    BROKER_PAUSE,
    /** A broker loses only its controller. The duration counts from the failover. */
    BROKER_DEPOSITION,
    /** All brokers are killed. Kafka may omit transaction markers while they start again. */
    KAFKA_CRASH,
    /** The requests of one zone's workers reach Kafka only after the duration, even if their sender has ended. */
    KAFKA_DELAY,
    /** A worker is added, and removed after the duration. */
    RESCALE,
    SAVEPOINT,
    UPGRADE,
    /** Two storage nodes are killed. */
    QUORUM_LOSS,
    /** All nodes are killed. */
    CLUSTER_CRASH,
    /** The shards of a storage node move to the others, and back after the duration. It needs a spare node. */
    DECOMMISSION,
    /** A storage node and its disk never return. It needs a spare node. */
    STORAGE_NODE_LOSS;

    boolean destroysData() {
        return this == WIPE || this == REWIND || this == CORRUPTION || this == STORAGE_NODE_LOSS;
    }

    boolean isPartition() {
        return this == PARTITION || this == INBOUND_PARTITION || this == OUTBOUND_PARTITION;
    }

    @Override
    @JsonValue
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
