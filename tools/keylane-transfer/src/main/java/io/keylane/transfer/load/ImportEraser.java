package io.keylane.transfer.load;

import io.keylane.admin.ProgressReporter;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.StateCatalog;
import io.keylane.transfer.editor.ErasedKeys;
import io.keylane.transfer.editor.ErasureSearch;
import io.keylane.transfer.editor.KeyEraser;
import io.keylane.transfer.editor.StateEditor;
import io.keylane.transfer.session.ToolSession;
import java.io.IOException;
import java.util.List;

/** Deletes the erased keys of a {@link StateSource} from the state that it has loaded, before any worker can read that. */
final class ImportEraser {
    private static final String PROGRESS_SUFFIX = " erasing";

    private ImportEraser() {}

    /** Returns whether the commit with {@code progress} follows the load. Loading again would revive the keys. */
    static boolean isLoadComplete(String progress) {
        return progress.endsWith(PROGRESS_SUFFIX);
    }

    /** Returns the progress of the load's own last commit. */
    static String getLoadProgress(String progress) {
        return isLoadComplete(progress)
                ? progress.substring(0, progress.length() - PROGRESS_SUFFIX.length())
                : progress;
    }

    /** Returns the last commit. {@code keys} has at least one key. */
    static CheckpointId eraseKeys(ImportSession session, StateCatalog catalog, ErasedKeys keys) throws IOException {
        ToolSession tool = session.tool();
        StateEditor editor = session.editor();
        ErasureSearch search = new ErasureSearch(keys, List.of());
        ProgressReporter progress = new ProgressReporter("Deleting erased keys");
        tool.awaitSearch(
                tool.submitStep(() -> search.runRound(editor.createSearchSource(catalog), 0)), search, progress);
        CheckpointId lastCommit = CheckpointId.INITIAL;
        for (int index = 0; index < keys.countKeys(); ) {
            int startIndex = index;
            int endIndex = KeyEraser.findBatchEnd(search, startIndex);
            var deletion = tool.submitStep(() -> KeyEraser.eraseKeys(
                    editor,
                    search,
                    catalog,
                    startIndex,
                    endIndex,
                    getLoadProgress(editor.getProgress()) + PROGRESS_SUFFIX));
            lastCommit = tool.awaitSearch(deletion, search, progress).checkpoint();
            index = endIndex;
        }
        return lastCommit;
    }
}
