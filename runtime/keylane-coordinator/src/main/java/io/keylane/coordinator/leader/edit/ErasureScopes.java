package io.keylane.coordinator.leader.edit;

import io.keylane.coordinator.admin.ErasureScope;
import io.keylane.coordinator.admin.ErasureScope.Holder;
import io.keylane.coordinator.leader.membership.StorageRegistry;
import io.keylane.coordinator.state.ClusterRecord.KnownJob;
import io.keylane.coordinator.state.ClusterState;
import io.keylane.coordinator.state.ImportNames;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.coordinator.state.StorageMembership;
import io.keylane.protocol.NodeEndpoint;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Finds the storage nodes that an erasure must reach. */
public final class ErasureScopes {
    private ErasureScopes() {}

    static boolean isScopeKnown(StorageRegistry storage) {
        return storage.recovery.recordQuorum.isRecordComplete() && !storage.recovery.isPending();
    }

    /** @throws IllegalStateException while the log may still gain what the storage nodes know */
    public static ErasureScope describeScope(ClusterState state, StorageRegistry storage, String jobName) {
        if (!isScopeKnown(storage)) {
            throw new IllegalStateException("The leader has not compared its log with the storage nodes' backups yet");
        }
        JobRecord job = state.findJob(jobName);
        StorageMembership membership = state.getStorageMembership();
        Map<String, NodeEndpoint> endpointsByName = new HashMap<>();
        storage.getViews(job)
                .forEach(node -> endpointsByName.put(node.endpoint().name(), node.endpoint()));
        List<String> placementNames = job == null
                ? List.of()
                : job.placement().nodes().stream().map(NodeEndpoint::name).toList();
        SortedSet<String> names = new TreeSet<>(placementNames);
        if (state.getHighestJobId() > state.getJobs().size()) {
            names.addAll(membership.formerHolders());
            // Earlier releases did not record the holders, and a lost log has forgotten them.
            names.addAll(endpointsByName.keySet());
            names.addAll(membership.decommissionedNodes());
        }
        names.removeAll(Set.copyOf(membership.wipedNodes()));
        return new ErasureScope(
                job == null ? 0 : job.jobId(),
                names.stream()
                        .map(name -> {
                            NodeEndpoint endpoint = endpointsByName.get(name);
                            boolean isRemoved = membership.isDecommissioned(name)
                                    && !storage.holdsReplica(name)
                                    && (endpoint == null || !storage.isAlive(endpoint));
                            return new Holder(name, endpoint, placementNames.contains(name), isRemoved);
                        })
                        .toList(),
                IntStream.rangeClosed(1, state.getHighestJobId())
                        .filter(state::isDeleted)
                        .toArray(),
                state.listLostJobs().stream()
                        .filter(lost -> lost.name().isEmpty()
                                || ImportNames.toJobName(lost.name()).equals(jobName))
                        .filter(lost -> storage.listLiveReports().stream()
                                .flatMapToInt(StorageRegistry::listJobIds)
                                .anyMatch(jobId -> jobId == lost.jobId()))
                        .map(KnownJob::describeJob)
                        .toList(),
                state.listUnrecordedJobIds(),
                job != null && !job.pins().isEmpty(),
                state.getSavepoints().links(),
                state.getSavepoints().listSharedLocations(jobName, state::findJob));
    }
}
