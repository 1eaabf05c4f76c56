package io.keylane.storage.savepoint;

import io.keylane.node.StartupException;
import io.keylane.protocol.message.RepairMessage;
import io.keylane.protocol.message.RepairMessage.JobProgress;
import io.keylane.protocol.message.RepairMessage.PinnedRunRequest;
import io.keylane.protocol.message.RepairMessage.PinnedRunResponse;
import io.keylane.protocol.message.RepairMessage.RunUploadRequest;
import io.keylane.protocol.message.RepairMessage.RunUploadResponse;
import io.keylane.protocol.message.RepairMessage.RunVerificationRequest;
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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Uploads the runs of one job's pinned checkpoints to object storage, and verifies the objects that need no upload. A command repeats its request
 * until the transfer has ended, and each response waits for that end or for {@link #POLL_INTERVAL_NANOS}. A transfer without requests is aborted.
 *
 * <p>Thread ownership: the main loop, except the tasks of {@link TransferTasks}.
 */
public final class RunUploads {
    private static final Logger LOGGER = LoggerFactory.getLogger(RunUploads.class);

    /** Each holds a thread, and one part or the prefetched blocks of its object. */
    private static final int MAX_ACTIVE_COUNT = 4;

    private static final long POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Reads a pinned snapshot at the rate for savepoints. */
    public interface PageSource {
        void readRuns(PinnedRunRequest request, Consumer<PinnedRunResponse> responseHandler);
    }

    /** Runs {@code continuation} when the rate for savepoints permits. */
    public interface Pacer {
        void paceTransfer(long byteCount, Runnable continuation);
    }

    /** No command gets the result of an earlier command's verification. */
    private record TransferId(String tool, Class<?> requestClass, String key) {}

    private abstract class Transfer {
        final String tool;
        RepairMessage request;
        long requestNanos;
        boolean isAnswered;
        UploadState state = UploadState.RUNNING;
        long readBytes;
        long objectBytes;
        String failure = "";

        Transfer(String tool, RepairMessage request) {
            this.tool = tool;
            this.request = request;
        }

        abstract void startTransfer();

        final boolean isIdle() {
            return context.getNanos() - requestNanos > IDLE_TIMEOUT_NANOS;
        }

        void endTransfer(UploadState endState) {
            state = endState;
            activeCount--;
            sendResponse();
            startQueuedTransfers();
        }

        final void sendResponse() {
            if (!isAnswered) {
                isAnswered = true;
                context.sendMessage(
                        tool,
                        new RunUploadResponse(
                                request.jobId(),
                                request.requestId(),
                                JobProgress.NONE,
                                state,
                                readBytes,
                                objectBytes,
                                failure));
            }
        }
    }

    private final class Upload extends Transfer {
        final RunUploadRequest run;
        final RunCodec codec;
        final ObjectWriter writer;

        Upload(String tool, RunUploadRequest run) {
            super(tool, run);
            this.run = run;
            codec = new RunCodec(run.runId(), run.dataKey());
            writer = new ObjectWriter(context.getObjectStore(), new ObjectName(run.bucket(), run.key()));
        }

        @Override
        void startTransfer() {
            readNextPage();
        }

        private void readNextPage() {
            RunQuery query = RunQuery.createForParts(run.shard(), run.runId(), codec.getNextPartIndex());
            source.readRuns(
                    new PinnedRunRequest(run.jobId(), 0, JobProgress.NONE, run.pin(), run.shard(), query),
                    response -> handlePage(response.page()));
        }

        private void handlePage(@Nullable RunPage page) {
            if (page == null || page.parts().isEmpty() || isIdle()) {
                endTransfer(UploadState.UNAVAILABLE);
                return;
            }
            TransferTasks.runTask(
                    context,
                    () -> {
                        codec.encodePage(page, writer::writeChunks);
                        return codec.isComplete() ? writer.finishObject() : 0L;
                    },
                    byteCount -> {
                        readBytes += page.countBytes();
                        objectBytes = byteCount;
                        if (objectBytes > 0) {
                            endTransfer(UploadState.COMPLETE);
                        } else {
                            readNextPage();
                        }
                    },
                    cause -> {
                        failure = ObjectStoreException.describeFailure(cause);
                        LOGGER.warn("Cannot upload a run of shard {}: {}", run.shard(), failure);
                        endTransfer(cause instanceof StoreException ? UploadState.UNAVAILABLE : UploadState.FAILED);
                    });
        }

        @Override
        void endTransfer(UploadState endState) {
            context.getObjectStore().getExecutor().execute(() -> {
                try {
                    writer.close();
                } catch (IOException exception) {
                    LOGGER.warn("{}. The next savepoint discards its parts", exception.getMessage());
                }
            });
            super.endTransfer(endState);
        }
    }

    private final class Verification extends Transfer {
        final RunVerificationRequest object;

        Verification(String tool, RunVerificationRequest object) {
            super(tool, object);
            this.object = object;
        }

        /** The reader is no field, because an ended transfer would keep its blocks until it is idle. */
        @Override
        void startTransfer() {
            verifyPage(SavedRunReader.openObject(
                    context.getObjectStore(),
                    new ObjectName(object.bucket(), object.key()),
                    object.byteCount(),
                    new RunCodec(object.runId(), object.dataKey())));
        }

        private void verifyPage(SavedRunReader reader) {
            if (reader.isComplete() || isIdle()) {
                endTransfer(reader.isComplete() ? UploadState.COMPLETE : UploadState.UNAVAILABLE);
                return;
            }
            long offset = reader.getOffset();
            TransferTasks.runTask(
                    context,
                    () -> reader.readPage(reader.getNextPartIndex()),
                    page -> pacer.paceTransfer(reader.getOffset() - offset, () -> verifyPage(reader)),
                    cause -> {
                        failure = ObjectStoreException.describeFailure(cause);
                        endTransfer(cause instanceof StartupException ? UploadState.DAMAGED : UploadState.FAILED);
                    });
        }
    }

    private final StorageContext context;
    private final PageSource source;
    private final Pacer pacer;
    private final Map<TransferId, Transfer> transfersById = new HashMap<>();
    private final ArrayDeque<Transfer> queuedTransfers = new ArrayDeque<>();
    private int activeCount;

    public RunUploads(StorageContext context, PageSource source, Pacer pacer) {
        this.context = context;
        this.source = source;
        this.pacer = pacer;
    }

    public void handleRequest(String tool, RunUploadRequest request) {
        pollTransfer(tool, request, request.key(), () -> new Upload(tool, request));
    }

    public void handleRequest(String tool, RunVerificationRequest request) {
        pollTransfer(tool, request, request.key(), () -> new Verification(tool, request));
    }

    private void pollTransfer(String tool, RepairMessage request, String key, Supplier<Transfer> factory) {
        Transfer transfer = transfersById.computeIfAbsent(new TransferId(tool, request.getClass(), key), id -> {
            queuedTransfers.addLast(factory.get());
            return queuedTransfers.getLast();
        });
        transfer.request = request;
        transfer.requestNanos = context.getNanos();
        transfer.isAnswered = false;
        context.schedule(transfer.state == UploadState.RUNNING ? POLL_INTERVAL_NANOS : 0, transfer::sendResponse);
        startQueuedTransfers();
    }

    /** Called periodically. */
    public void releaseIdleUploads() {
        transfersById.values().removeIf(Transfer::isIdle);
        queuedTransfers.removeIf(Transfer::isIdle);
    }

    private void startQueuedTransfers() {
        while (activeCount < MAX_ACTIVE_COUNT && !queuedTransfers.isEmpty()) {
            activeCount++;
            queuedTransfers.removeFirst().startTransfer();
        }
    }
}
