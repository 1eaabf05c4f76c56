package io.keylane.transfer.load;

import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.StateCatalog;
import io.keylane.transfer.editor.ErasedKeys;
import io.keylane.transfer.state.SavedSkip;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The state from which a {@link StateImporter} creates a job. */
public interface StateSource extends Closeable {

    StateCatalog getCatalog();

    /** Returns 0 if the cluster may choose. */
    int getKeyGroupCount();

    long[] getWatermarks(int keyGroupCount);

    @Nullable
    EventTimeState getEventTime();

    /** Returns {@link io.keylane.protocol.PinnedCheckpoint#formerPartitionCounts}. */
    Map<String, List<Integer>> getFormerPartitionCounts();

    List<SavedSkip> listSkips();

    /**
     * Moves to the position that an earlier load has committed, or to the start if {@code progress} is empty. Returns
     * false if that load had other input.
     */
    boolean seekProgress(String progress, int keyGroupCount) throws IOException;

    /** Returns the keys that the importer must delete from the loaded state. It asks after the load. */
    default List<ErasedKeys> listErasedKeys() throws IOException {
        return List.of();
    }

    /** Returns the id of the last erasure that has added to {@link #listErasedKeys}, or "". */
    default String findLastErasureId() throws IOException {
        return "";
    }

    /** Loads the remaining state, and returns when a quorum has all of it. */
    void loadState(ImportSession session) throws IOException;
}
