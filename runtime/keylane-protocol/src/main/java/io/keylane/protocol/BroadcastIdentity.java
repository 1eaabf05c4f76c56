package io.keylane.protocol;

import io.keylane.api.connector.PartitionOffset;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * What determines the results of a broadcast state, besides the job's code.
 *
 * @param activationDelayMillis 0 for a bounded source
 * @param inputHash of the identities of the source's partitions, and of their start offsets if it is bounded; an added partition of an
 *     endless topic does not change it
 */
public record BroadcastIdentity(String name, long activationDelayMillis, String inputHash) {
    public static BroadcastIdentity describeSource(
            String name, long activationDelayMillis, List<PartitionOffset> partitions) {
        String identities = partitions.stream()
                .map(start -> activationDelayMillis > 0 || start.offset() == 0
                        ? start.identity()
                        : start.identity() + " " + start.partition() + " " + start.offset())
                .distinct()
                .collect(Collectors.joining("\n"));
        return new BroadcastIdentity(
                name,
                activationDelayMillis,
                UUID.nameUUIDFromBytes(identities.getBytes(StandardCharsets.UTF_8))
                        .toString());
    }
}
