package io.keylane.coordinator.planning;

import io.keylane.protocol.DiskUsage;
import io.keylane.protocol.NodeEndpoint;
import java.util.Set;

/**
 * What the leader knows about a storage node, for one job.
 *
 * @param isDraining whether the node is decommissioned, and still holds a replica of any job
 * @param laggingShards the shards that cannot acknowledge segments under {@code placementVersion}
 */
public record StorageNodeView(
        NodeEndpoint endpoint,
        String zone,
        Health health,
        boolean isDecommissioned,
        boolean isDraining,
        int placementVersion,
        Set<Integer> laggingShards,
        DiskUsage diskUsage) {
    /** Whether a node can hold replicas. */
    public enum Health {
        AVAILABLE,
        /** The leadership is too recent for a report or a timeout. */
        UNKNOWN,
        /** Dead, or with a disk failure. */
        UNAVAILABLE,
        /** Unavailable for longer than the shard move delay. */
        LOST
    }

    public boolean isAvailable() {
        return health == Health.AVAILABLE;
    }

    public boolean isUnavailable() {
        return health == Health.UNAVAILABLE || health == Health.LOST;
    }

    public boolean acceptsShards() {
        return isAvailable() && !isDecommissioned;
    }

    /** Returns whether its replicas are gone for good, so that their shards are short of one. */
    boolean needsReplacement() {
        return health == Health.LOST || (isDecommissioned && isUnavailable());
    }
}
