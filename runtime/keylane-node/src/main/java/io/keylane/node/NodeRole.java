package io.keylane.node;

import io.keylane.node.config.Setting;
import java.io.IOException;
import java.util.List;

/** A coordinator, storage node or worker. */
public interface NodeRole {
    /** Returns {@code coordinator}, {@code storage} or {@code worker}. */
    String getName();

    /** Returns the settings that this role adds to the common ones. */
    List<Setting<?>> getSettings();

    /** Returns whether the role's message rate grows with the input, so that {@code node.poll-interval} applies. */
    default boolean isOnDataPath() {
        return true;
    }

    /** Returns what the log may show of {@code failure}, which ends the process. */
    default Throwable redactFailure(Throwable failure) {
        return failure;
    }

    /**
     * Starts the role and returns what stops it. May block.
     *
     * @throws StartupException for a cause that the user can correct
     */
    AutoCloseable start(NodeContext context) throws IOException;
}
