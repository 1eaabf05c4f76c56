package io.keylane.storage.read;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.StorageMessage.OutboxRequest;
import io.keylane.protocol.message.StorageMessage.OutboxResponse;
import io.keylane.protocol.message.StorageMessage.ReadRequest;
import io.keylane.protocol.message.StorageMessage.ScanRequest;
import io.keylane.protocol.message.StorageMessage.Status;
import io.keylane.storage.latency.ResponseScheduler;
import io.keylane.storage.read.ReadResponder.Recipient;
import io.keylane.storage.replica.JobReplica;
import io.keylane.storage.replica.OutboxPage;
import io.keylane.storage.replica.ShardReplica;
import io.keylane.storage.runtime.StorageContext;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Admits key reads, scans and outbox reads. A shard answers only from the floor or a later checkpoint. A request waits
 * briefly if the missing segments are committed here and only need to be applied; otherwise it is refused at once.
 *
 * <p>With injected latency, readers start and their results are collected on the ticks of the timing wheel, so that a
 * request causes no thread wake-up of its own.
 *
 * <p>Thread ownership: the main loop.
 */
public final class ReadService {
    private enum Availability {
        READY,
        APPLYING,
        UNAVAILABLE
    }

    private record WaitingRequest(long queuedBytes, Runnable retry) {}

    private final StorageContext context;
    private final ResponseScheduler scheduler;
    private final ReadResponder responder;
    private final ReaderPool readers;
    private final ArrayDeque<WaitingRequest> waitingRequests = new ArrayDeque<>();
    private boolean isTickRequested;

    public ReadService(StorageContext context, ResponseScheduler scheduler) {
        this.context = context;
        this.scheduler = scheduler;
        this.responder = new ReadResponder(context, scheduler);
        this.readers = new ReaderPool(context, responder, this::sendFinishedResults);
    }

    public void handleRead(String senderName, JobReplica job, ReadRequest request) {
        job.learnCommit(request.floor());
        Recipient recipient = new Recipient(senderName, request.client());
        admitReads(recipient, job, request.floor(), request.reads(), context.getNanos());
        startWork();
    }

    public void handleScan(String senderName, JobReplica job, ScanRequest request) {
        job.learnCommit(request.floor());
        admitScan(senderName, job, request, context.getNanos());
        startWork();
    }

    public void handleOutboxRequest(String senderName, JobReplica job, OutboxRequest request) {
        job.learnCommit(request.through());
        ShardReplica shard = job.findShard(request.shard());
        if (job.getProgress().isFenced(request.client().attempt())) {
            context.sendMessage(senderName, Refusals.createRefusal(request, Status.FENCED));
        } else if (shard == null
                || !job.isServing(shard)
                || request.through().isAfter(shard.getCommitted())
                || request.afterEpoch() < shard.getHistory().getOutboxFloorEpoch()
                || responder.isOverloaded()
                || job.isOverloaded()) {
            context.sendMessage(senderName, Refusals.createRefusal(request, Status.UNAVAILABLE));
        } else {
            readOutboxes(senderName, job, shard, request);
        }
    }

    private void readOutboxes(String senderName, JobReplica job, ShardReplica shard, OutboxRequest request) {
        long arrivalNanos = context.getNanos();
        OutboxPage page = OutboxPage.selectOldest(
                shard,
                request.afterEpoch(),
                request.through().epoch(),
                context.getSettings().reads().responseBytes());
        OutboxPage.readPages(context, job, List.of(page), () -> {
            if (page.isCorrupt()) {
                context.sendMessage(senderName, Refusals.createRefusal(request, Status.UNAVAILABLE));
                return;
            }
            OutboxResponse response = new OutboxResponse(
                    request.client(), request.requestId(), Status.OK, page.getThroughEpoch(), page.getOutboxes());
            responder.sendPage(senderName, arrivalNanos, response, page.getRecordBytes());
            scheduler.runDueActions();
        });
    }

    private void admitReads(Recipient recipient, JobReplica job, CheckpointId floor, byte[] reads, long arrivalNanos) {
        // Also rejects a malformed request before any part of it is queued.
        int remainingCount = countReads(reads);
        boolean isFenced = job.getProgress().isFenced(recipient.client().attempt());
        boolean isRefused = isFenced || responder.isOverloaded();
        boolean mayWait = mayWait(arrivalNanos);
        ByteWriter refusedIds = new ByteWriter(0);
        ByteWriter waitingReads = new ByteWriter(0);
        KeyReadTask task = null;
        for (ByteReader reader = new ByteReader(reads); remainingCount > 0; remainingCount--) {
            int start = reader.getPosition();
            long readId = reader.readVarLong();
            ShardReplica shard = job.findShard(reader.readVarInt());
            int keyLength = reader.readVarInt();
            int keyOffset = reader.skipBytes(keyLength);
            Availability availability =
                    isRefused ? Availability.UNAVAILABLE : findAvailability(job, shard, floor, mayWait);
            if (shard != null && availability == Availability.READY) {
                if (task == null) {
                    int capacity = Math.min(remainingCount, KeyReadTask.MAX_KEY_COUNT);
                    task = new KeyReadTask(context, responder, job, recipient, arrivalNanos, reads, capacity);
                }
                if (task.addKey(readId, shard, keyOffset, keyLength)) {
                    readers.addTask(task);
                    task = null;
                }
            } else if (availability == Availability.APPLYING) {
                waitingReads.writeBytes(reads, start, reader.getPosition() - start);
            } else {
                refusedIds.writeVarLong(readId);
                context.getMetrics().refusedKeys.increment();
            }
        }
        if (task != null) {
            readers.addTask(task);
        }
        responder.sendResults(recipient, isFenced ? Status.FENCED : Status.UNAVAILABLE, refusedIds);
        if (waitingReads.getSize() > 0) {
            byte[] remainingReads = waitingReads.toByteArray();
            deferRequest(remainingReads.length, () -> admitReads(recipient, job, floor, remainingReads, arrivalNanos));
        }
    }

    private static int countReads(byte[] reads) {
        int readCount = 0;
        for (ByteReader reader = new ByteReader(reads); reader.getRemainingBytes() > 0; readCount++) {
            Refusals.skipRead(reader);
        }
        return readCount;
    }

    private void admitScan(String senderName, JobReplica job, ScanRequest request, long arrivalNanos) {
        if (!request.isPinned() && job.getProgress().isFenced(request.client().attempt())) {
            context.sendMessage(senderName, Refusals.createRefusal(request, Status.FENCED));
            return;
        }
        Availability availability = request.isPinned()
                ? findPinAvailability(job, request, arrivalNanos)
                : findAvailability(job, job.findShard(request.shard()), request.floor(), mayWait(arrivalNanos));
        if (availability == Availability.UNAVAILABLE || responder.isOverloaded()) {
            context.sendMessage(senderName, Refusals.createRefusal(request, Status.UNAVAILABLE));
        } else if (availability == Availability.APPLYING) {
            deferRequest(ScanTask.QUEUED_BYTES, () -> admitScan(senderName, job, request, arrivalNanos));
        } else if (request.isPinned()) {
            ScanTask task = new ScanTask(context, responder, job, senderName, request, arrivalNanos);
            context.runTask(context.getCopyLoop(), task::readStore, () -> {
                task.sendResults();
                scheduler.runDueActions();
            });
        } else {
            readers.addTask(new ScanTask(context, responder, job, senderName, request, arrivalNanos));
        }
    }

    private static Availability findAvailability(
            JobReplica job, @Nullable ShardReplica shard, CheckpointId floor, boolean mayWait) {
        if (shard != null && shard.isReadable(floor, job.getProgress().getPublishedEpoch())) {
            return Availability.READY;
        }
        return shard != null && job.isServing(shard) && !floor.isAfter(shard.getCommitted()) && mayWait
                ? Availability.APPLYING
                : Availability.UNAVAILABLE;
    }

    private Availability findPinAvailability(JobReplica job, ScanRequest request, long arrivalNanos) {
        if (job.getPins().findSnapshot(request.floor(), request.shard()) != null) {
            return Availability.READY;
        }
        ShardReplica shard = job.findShard(request.shard());
        boolean mayOpenSnapshot = shard != null
                && !request.floor().isAfter(shard.getCommitted())
                && !shard.getApplied().isAfter(request.floor());
        return mayOpenSnapshot && mayWait(arrivalNanos) ? Availability.APPLYING : Availability.UNAVAILABLE;
    }

    private boolean mayWait(long arrivalNanos) {
        return context.getNanos() - arrivalNanos < context.getSettings().reads().floorWaitNanos();
    }

    private void deferRequest(long queuedBytes, Runnable retry) {
        responder.addQueuedBytes(queuedBytes);
        waitingRequests.add(new WaitingRequest(queuedBytes, retry));
    }

    private void startWork() {
        if (!scheduler.isInjectingLatency()) {
            readers.startFirstReader();
        }
        requestTick();
    }

    private void requestTick() {
        if (!isTickRequested && (readers.hasOpenTasks() || !waitingRequests.isEmpty())) {
            isTickRequested = true;
            scheduler.runOnNextTick(() -> context.runUnlessClosed(this::handleTick));
        }
    }

    private void handleTick() {
        isTickRequested = false;
        for (int count = waitingRequests.size(); count > 0; count--) {
            WaitingRequest waiting = waitingRequests.remove();
            responder.addQueuedBytes(-waiting.queuedBytes);
            waiting.retry.run();
        }
        readers.widenPool(!scheduler.isInjectingLatency());
        readers.sendResults();
        requestTick();
    }

    private void sendFinishedResults() {
        readers.sendResults();
        scheduler.runDueActions();
    }
}
