package io.keylane.storage.savepoint;

import io.keylane.protocol.message.RepairMessage.JobProgress;
import io.keylane.protocol.message.RepairMessage.PinnedRunRequest;
import io.keylane.protocol.message.RepairMessage.PinnedRunResponse;
import io.keylane.protocol.message.RepairMessage.RunUploadRequest;
import io.keylane.protocol.message.RepairMessage.RunUploadResponse;
import io.keylane.protocol.message.RepairMessage.UploadState;
import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunQuery;
import io.keylane.storage.object.ObjectName;
import io.keylane.storage.object.ObjectStoreException;
import io.keylane.storage.object.ObjectWriter;
import io.keylane.storage.runtime.StorageContext;
import io.keylane.store.StoreException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Uploads the runs of one job's pinned checkpoints to object storage. A command repeats its request until the upload has ended, and each
 * response waits for that end or for {@link #POLL_INTERVAL_NANOS}. An upload without requests is aborted.
 *
 * <p>Thread ownership: the main loop, except {@link Upload#writePage}.
 */
public final class RunUploads {
    private static final Logger LOGGER = LoggerFactory.getLogger(RunUploads.class);

    /** Each holds a thread and one part of its object. */
    private static final int MAX_ACTIVE_COUNT = 4;

    private static final long POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Reads a pinned snapshot at the rate for savepoints. */
    public interface PageSource {
        void readRuns(PinnedRunRequest request, Consumer<PinnedRunResponse> responseHandler);
    }

    private final class Upload {
        final String tool;
        final RunCodec codec;
        final ObjectWriter writer;
        RunUploadRequest request;
        long requestNanos;
        boolean isAnswered;
        UploadState state = UploadState.RUNNING;
        long readBytes;
        long objectBytes;
        String failure = "";

        Upload(String tool, RunUploadRequest request) {
            this.tool = tool;
            this.request = request;
            codec = new RunCodec(request.runId(), request.dataKey());
            writer = new ObjectWriter(context.getObjectStore(), new ObjectName(request.bucket(), request.key()));
        }

        /** Runs on a transfer thread, one call at a time. Returns the object's size once it is complete, and 0 before. */
        long writePage(RunPage page) throws IOException {
            codec.encodePage(page, writer::writeChunks);
            return codec.isComplete() ? writer.finishObject() : 0;
        }

        boolean isIdle() {
            return context.getNanos() - requestNanos > IDLE_TIMEOUT_NANOS;
        }
    }

    private final StorageContext context;
    private final PageSource source;
    private final Map<String, Upload> uploadsByKey = new HashMap<>();
    private final ArrayDeque<Upload> queuedUploads = new ArrayDeque<>();
    private int activeCount;

    public RunUploads(StorageContext context, PageSource source) {
        this.context = context;
        this.source = source;
    }

    public void handleRequest(String tool, RunUploadRequest request) {
        Upload upload = uploadsByKey.computeIfAbsent(request.key(), key -> {
            queuedUploads.addLast(new Upload(tool, request));
            return queuedUploads.getLast();
        });
        upload.request = request;
        upload.requestNanos = context.getNanos();
        upload.isAnswered = false;
        context.schedule(upload.state == UploadState.RUNNING ? POLL_INTERVAL_NANOS : 0, () -> sendResponse(upload));
        startQueuedUploads();
    }

    /** Called periodically. */
    public void releaseIdleUploads() {
        uploadsByKey.values().removeIf(Upload::isIdle);
        queuedUploads.removeIf(Upload::isIdle);
    }

    private void startQueuedUploads() {
        while (activeCount < MAX_ACTIVE_COUNT && !queuedUploads.isEmpty()) {
            activeCount++;
            readNextPage(queuedUploads.removeFirst());
        }
    }

    private void readNextPage(Upload upload) {
        RunUploadRequest request = upload.request;
        RunQuery query = RunQuery.createForParts(request.shard(), request.runId(), upload.codec.getNextPartIndex());
        source.readRuns(
                new PinnedRunRequest(request.jobId(), 0, JobProgress.NONE, request.pin(), request.shard(), query),
                response -> handlePage(upload, response.page()));
    }

    private void handlePage(Upload upload, @Nullable RunPage page) {
        if (page == null || page.parts().isEmpty() || upload.isIdle()) {
            endUpload(upload, UploadState.UNAVAILABLE);
            return;
        }
        TransferTasks.runTask(
                context,
                () -> upload.writePage(page),
                objectBytes -> {
                    upload.readBytes += page.countBytes();
                    upload.objectBytes = objectBytes;
                    if (objectBytes > 0) {
                        endUpload(upload, UploadState.COMPLETE);
                    } else {
                        readNextPage(upload);
                    }
                },
                failure -> {
                    upload.failure = ObjectStoreException.describeFailure(failure);
                    LOGGER.warn("Cannot upload a run of shard {}: {}", upload.request.shard(), upload.failure);
                    endUpload(upload, failure instanceof StoreException ? UploadState.UNAVAILABLE : UploadState.FAILED);
                });
    }

    private void endUpload(Upload upload, UploadState state) {
        upload.state = state;
        activeCount--;
        context.getObjectStore().getExecutor().execute(() -> {
            try {
                upload.writer.close();
            } catch (IOException exception) {
                LOGGER.warn("{}. The next savepoint discards its parts", exception.getMessage());
            }
        });
        sendResponse(upload);
        startQueuedUploads();
    }

    private void sendResponse(Upload upload) {
        if (!upload.isAnswered) {
            upload.isAnswered = true;
            context.sendMessage(
                    upload.tool,
                    new RunUploadResponse(
                            upload.request.jobId(),
                            upload.request.requestId(),
                            JobProgress.NONE,
                            upload.state,
                            upload.readBytes,
                            upload.objectBytes,
                            upload.failure));
        }
    }
}
