package io.keylane.coordinator.admin;

import io.keylane.protocol.ImportOrigin;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * States that {@code job} has had the state of a job instance. It outlives the job and its savepoints.
 *
 * @param origin that of the import or restore that created {@code instanceId}; null in a link that a savepoint, or a deleted or replaced job, has left
 * @param replacedInstanceId the instance that this import or restore has replaced, or ""; without an origin, one that an unrecorded import may have replaced
 */
public record InstanceLink(
        String job, String instanceId, @Nullable ImportOrigin origin, String replacedInstanceId) {
    public InstanceLink(String job, String instanceId, @Nullable ImportOrigin origin) {
        this(job, instanceId, origin, "");
    }

    public Stream<String> streamInstanceIds() {
        return origin == null || origin.parentInstanceId().isEmpty()
                ? Stream.of(instanceId)
                : Stream.of(instanceId, origin.parentInstanceId());
    }
}
