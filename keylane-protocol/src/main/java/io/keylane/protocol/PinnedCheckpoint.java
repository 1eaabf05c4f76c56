package io.keylane.protocol;

import java.util.List;

/** A completed checkpoint whose state the storage nodes keep readable while its lease is renewed. */
public record PinnedCheckpoint(
        int jobId,
        CheckpointId checkpoint,
        List<SourcePosition> positions,
        StateCatalog catalog,
        Placement placement,
        long[] keyGroupWatermarks) {}
