package io.keylane.launcher.process;

import com.fasterxml.jackson.annotation.JsonValue;
import io.keylane.coordinator.CoordinatorRole;
import io.keylane.node.NodeRole;
import io.keylane.storage.StorageRole;
import io.keylane.worker.WorkerRole;
import java.util.Locale;

/** The kinds of node. */
public enum Role {
    COORDINATOR,
    STORAGE,
    WORKER;

    public static Role parseName(String name) {
        return valueOf(name.toUpperCase(Locale.ROOT));
    }

    public NodeRole createNodeRole() {
        return switch (this) {
            case COORDINATOR -> new CoordinatorRole();
            case STORAGE -> new StorageRole();
            case WORKER -> new WorkerRole();
        };
    }

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
