package io.keylane.coordinator.admin;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The removal of the bytes of the entries that an erasure has deleted through {@code checkpoint}.
 *
 * @param purgeEpochMillis when they were gone from all storage nodes but {@code unreachedNodes}; null before
 * @param completionEpochMillis when they were gone from all storage nodes and listed savepoints; null before
 * @param waitReason empty once it is complete
 */
public record ErasureStatus(
        String erasureId,
        String checkpoint,
        long startEpochMillis,
        @Nullable Long purgeEpochMillis,
        List<String> unreachedNodes,
        @Nullable Long completionEpochMillis,
        String waitReason) {}
