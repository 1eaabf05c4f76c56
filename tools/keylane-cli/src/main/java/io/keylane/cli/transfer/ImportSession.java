package io.keylane.cli.transfer;

import io.keylane.protocol.CheckpointId;
import io.keylane.cli.admin.ClusterAccess;
import java.util.concurrent.CompletableFuture;
import java.time.Duration;
import io.keylane.protocol.message.EditMessage.EditGrant;
import java.util.function.Function;
import java.io.IOException;
import io.keylane.protocol.Placement;
import io.keylane.cli.process.ProgressReporter;
import io.keylane.engine.edit.StateEditor;
/** The granted attempt of an import, for a thread that blocks. {@code commitListener} runs before each commit. */
record ImportSession(ClusterAccess access, ToolSession tool, StateEditor editor, EditGrant grant, ProgressReporter progress, Runnable commitListener) {
    static final Duration STEP_TIMEOUT = Duration.ofMinutes(2);

    CompletableFuture<CheckpointId> submitCommit(Function<StateEditor, CompletableFuture<CheckpointId>> commit) {
        commitListener.run();
        return tool.submitStep(() -> commit.apply(editor));
    }

    <T> T awaitStep(CompletableFuture<T> step) throws IOException {
        return tool.awaitStep(step, STEP_TIMEOUT, editor::getWaitReason, progress);
    }

    Placement readPlacement() throws IOException {
        return awaitStep(tool.submitStep(() -> CompletableFuture.completedFuture(editor.getPlacement())));
    }
}
