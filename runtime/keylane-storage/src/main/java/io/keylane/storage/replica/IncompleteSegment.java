package io.keylane.storage.replica;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.RepairMessage.PartPosition;
import io.keylane.storage.log.LogEntry;
import io.keylane.storage.log.LogFile;
import java.util.ArrayList;
import java.util.List;

/** The logged parts of a shard's segment whose last part has not arrived. They do not belong to the shard's chain. */
final class IncompleteSegment {
    final CheckpointId checkpoint;
    final CheckpointId parent;
    final List<LogEntry> parts = new ArrayList<>();

    IncompleteSegment(CheckpointId checkpoint, CheckpointId parent) {
        this.checkpoint = checkpoint;
        this.parent = parent;
    }

    PartPosition getPosition() {
        return new PartPosition(checkpoint, parts.size());
    }

    boolean hasPartIn(LogFile file) {
        return parts.stream().anyMatch(part -> part.getFileName().equals(file.getName()));
    }
}
