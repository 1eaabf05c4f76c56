package io.keylane.transfer.load;

import io.keylane.admin.ClusterAccess;
import io.keylane.admin.ProgressReporter;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.Placement;
import io.keylane.protocol.message.EditMessage.EditGrant;
import io.keylane.transfer.editor.StateEditor;
import io.keylane.transfer.session.ToolSession;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The granted attempt of an import, for a thread that blocks. {@code commitListener} runs before each commit. */
public record ImportSession(
        ClusterAccess access,
        ToolSession tool,
        StateEditor editor,
        EditGrant grant,
        ProgressReporter progress,
        Runnable commitListener) {
    public static final Duration STEP_TIMEOUT = Duration.ofMinutes(2);

    public CompletableFuture<CheckpointId> submitCommit(Function<StateEditor, CompletableFuture<CheckpointId>> commit) {
        commitListener.run();
        return tool.submitStep(() -> commit.apply(editor));
    }

    public <T> T awaitStep(CompletableFuture<T> step) throws IOException {
        return tool.awaitStep(step, STEP_TIMEOUT, editor::getWaitReason, progress);
    }

    public Placement readPlacement() throws IOException {
        return awaitStep(tool.submitStep(editor::readPlacement));
    }
}
