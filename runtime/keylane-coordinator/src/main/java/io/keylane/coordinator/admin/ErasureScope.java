package io.keylane.coordinator.admin;

import io.keylane.protocol.NodeEndpoint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code GET /erasure-scope}: where entries may be, as far as the coordinators know.
 *
 * @param jobId of the named job, or 0
 * @param holders the storage nodes whose files may have entries of that job or of a deleted one
 * @param deletedJobIds the jobs that were deleted or replaced, and the imports that were discarded
 * @param lostJobs describes each job that may be the named one, whose data a node has but which the log lacks
 * @param unrecordedJobIds the deleted jobs that nodes other than {@code holders} may have
 * @param hasPin whether a command has pinned a checkpoint of the job, as one that writes a savepoint has
 * @param links those of all jobs
 * @param sharedSavepoints those that may be a predecessor's, but which the job's list omits because another job may need them
 */
public record ErasureScope(
        int jobId,
        List<Holder> holders,
        int[] deletedJobIds,
        List<String> lostJobs,
        List<Integer> unrecordedJobIds,
        boolean hasPin,
        List<InstanceLink> links,
        List<SavepointLocation> sharedSavepoints) {
    /**
     * @param endpoint null if the leader has not heard from the node
     * @param isInPlacement whether the node follows the job's checkpoints
     * @param isRemoved whether the node is decommissioned, without shards and not running, and so will not answer
     */
    public record Holder(String name, @Nullable NodeEndpoint endpoint, boolean isInPlacement, boolean isRemoved) {}
}
