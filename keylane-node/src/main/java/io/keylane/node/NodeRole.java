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

    /**
     * Starts the role and returns what stops it. May block.
     *
     * @throws StartupException for a cause that the user can correct
     */
    AutoCloseable start(NodeContext context) throws IOException;
}
