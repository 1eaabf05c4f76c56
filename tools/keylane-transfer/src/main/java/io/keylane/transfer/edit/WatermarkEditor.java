package io.keylane.transfer.edit;

import io.keylane.admin.ClusterClient;
import io.keylane.admin.ClusterUnavailableException;
import io.keylane.admin.ProgressReporter;
import io.keylane.transfer.editor.WatermarkLowering;
import io.keylane.transfer.session.ToolSession;
import io.keylane.transfer.state.PinnedScan;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Lowers the watermarks of a job. */
public final class WatermarkEditor {
    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration QUEUE_TIMEOUT = Duration.ofHours(1);

    private WatermarkEditor() {}

    /** The job pauses meanwhile. If the command fails or is interrupted, the job continues unchanged. */
    public static WatermarkLowering.Result lowerWatermarks(ClusterClient client, String jobName, long watermark)
            throws IOException {
        ProgressReporter progress = new ProgressReporter("Lowering the watermark");
        PinnedScan.awaitEditableCheckpoint(client);
        return ToolSession.runEdit(client, jobName, QUEUE_TIMEOUT, progress, (session, editor, grant) -> {
            var lowering = new WatermarkLowering(editor, grant, watermark);
            CompletableFuture<WatermarkLowering.Result> step = session.submitStep(() -> lowering.startLowering()
                    .thenCompose(result -> editor.finishEdit(new long[0]).thenApply(checkpoint -> result)));
            while (true) {
                long scannedBytes = lowering.getScannedBytes();
                try {
                    return session.awaitStep(
                            step,
                            PROGRESS_TIMEOUT,
                            () -> "all three replicas of each shard, after %d MiB"
                                    .formatted(lowering.getScannedBytes() >> 20),
                            progress);
                } catch (ClusterUnavailableException exception) {
                    if (lowering.getScannedBytes() == scannedBytes) {
                        throw exception;
                    }
                }
            }
        });
    }
}
