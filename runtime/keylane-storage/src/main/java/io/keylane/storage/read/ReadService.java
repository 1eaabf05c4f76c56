package io.keylane.storage.read;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.StorageMessage.OutboxRequest;
import io.keylane.protocol.message.StorageMessage.OutboxResponse;
import io.keylane.protocol.message.StorageMessage.ReadRequest;
import io.keylane.protocol.message.StorageMessage.ScanRequest;
import io.keylane.protocol.message.StorageMessage.Status;
import io.keylane.storage.read.ReadResponder.Recipient;
import io.keylane.storage.read.ShardAvailability.Availability;
import io.keylane.storage.replica.JobReplica;
import io.keylane.storage.replica.OutboxPage;
import io.keylane.storage.replica.ShardReplica;
import io.keylane.storage.runtime.StorageContext;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Admits key reads, scans and outbox reads. A shard answers only from the floor or a later checkpoint. A request waits
 * briefly if the missing segments are committed here and only need to be applied; otherwise it is refused at once.
 *
 * <p>Thread ownership: the main loop.
 */
public final class ReadService {
    private static final int DEVICE_FLOOR_WAIT_FACTOR = 10;

    private record WaitingRequest(long queuedBytes, Runnable retry) {}

    private final StorageContext context;
    private final ReadResponder responder;
    private final ReaderPool readers;
    private final ArrayDeque<WaitingRequest> waitingRequests = new ArrayDeque<>();
    private boolean isTickRequested;

    public ReadService(StorageContext context) {
        this.context = context;
        LoadMeter loadMeter = new LoadMeter(context.getMetrics(), context.getNanos());
        this.responder = new ReadResponder(context, loadMeter);
        this.readers = new ReaderPool(context, responder, loadMeter);
    }

    /** Frees the threads and buffers of a job that gets no more requests. */
    public void endReaders() {
        readers.endReaders();
    }

    public void handleRead(String senderName, ShardAvailability shards, ReadRequest request) {
        Recipient recipient = new Recipient(senderName, request.client());
        admitReads(recipient, shards, request.floor(), KeyReads.parseReads(request.reads()), context.getNanos());
        startWork();
    }

    public void handleScan(String senderName, ShardAvailability shards, ScanRequest request) {
        shards.getJob().learnShardCommit(request.shard(), request.floor());
        admitScan(senderName, shards, request, context.getNanos());
        startWork();
    }

    public void handleOutboxRequest(String senderName, JobReplica job, OutboxRequest request) {
        job.learnShardCommit(request.shard(), request.through());
        ShardReplica shard = job.findShard(request.shard());
        if (job.getProgress().isFenced(request.client().attempt())) {
            context.sendMessage(senderName, Refusals.createRefusal(request, Status.FENCED));
        } else if (shard == null
                || !job.isServing(shard)
                || request.through().isAfter(shard.getCommitted())
                || request.afterEpoch() < shard.getHistory().getOutboxFloorEpoch()
                || responder.isOverloaded()
                // A page waits for the log's pending writes. A mere backlog is no reason to refuse it: live segments
                // may never let that end.
                || !job.getLog().getFailure().isEmpty()
                || job.getLog().isStalled()) {
            context.sendMessage(senderName, Refusals.createRefusal(request, Status.UNAVAILABLE));
        } else {
            readOutboxes(senderName, job, shard, request);
        }
    }

    private void readOutboxes(String senderName, JobReplica job, ShardReplica shard, OutboxRequest request) {
        OutboxPage page = OutboxPage.selectOldest(
                shard,
                request.afterEpoch(),
                request.firstPartIndex(),
                request.through().epoch(),
                context.getSettings().reads().responseBytes());
        OutboxPage.readPages(context, job, List.of(page), () -> {
            if (page.isCorrupt()) {
                context.sendMessage(senderName, Refusals.createRefusal(request, Status.UNAVAILABLE));
                return;
            }
            OutboxResponse response = new OutboxResponse(
                    request.client(), request.requestId(), Status.OK, page.getThroughEpoch(), page.getOutboxes());
            context.sendMessage(senderName, response);
        });
    }

    private void admitReads(
            Recipient recipient, ShardAvailability shards, CheckpointId floor, KeyReads reads, long arrivalNanos) {
        boolean isFenced =
                shards.getJob().getProgress().isFenced(recipient.client().attempt());
        if (isFenced || responder.isOverloaded()) {
            responder.refuseReads(recipient, isFenced ? Status.FENCED : Status.UNAVAILABLE, reads, 0);
            return;
        }
        shards.selectFloor(floor);
        int readyCount = 0;
        while (readyCount < reads.count && shards.findAvailability(reads.shards[readyCount]) == Availability.READY) {
            readyCount++;
        }
        KeyReads readyReads = reads;
        if (readyCount < reads.count) {
            readyReads = reads.copyRange(0, readyCount);
            KeyReads waitingReads = new KeyReads(reads.keyBytes, reads.count - readyCount);
            KeyReads refusedReads = new KeyReads(reads.keyBytes, 0);
            KeyReads applyingReads = mayWait(arrivalNanos) ? waitingReads : refusedReads;
            for (int index = readyCount; index < reads.count; index++) {
                KeyReads target =
                        switch (shards.findAvailability(reads.shards[index])) {
                            case READY -> readyReads;
                            case APPLYING -> applyingReads;
                            case UNAVAILABLE -> refusedReads;
                        };
                target.copyRead(reads, index);
            }
            responder.refuseReads(recipient, Status.UNAVAILABLE, refusedReads, 0);
            if (waitingReads.count > 0) {
                deferRequest(
                        waitingReads.getQueuedBytes(),
                        () -> admitReads(recipient, shards, floor, waitingReads, arrivalNanos));
            }
        }
        queueReads(recipient, shards.getJob(), readyReads, arrivalNanos);
    }

    private void queueReads(Recipient recipient, JobReplica job, KeyReads reads, long arrivalNanos) {
        for (int start = 0; start < reads.count; start += KeyReadTask.MAX_KEY_COUNT) {
            int end = Math.min(reads.count, start + KeyReadTask.MAX_KEY_COUNT);
            KeyReads part = end - start == reads.count ? reads : reads.copyRange(start, end);
            readers.addTask(new KeyReadTask(context, responder, job, recipient, arrivalNanos, part));
        }
    }

    private void admitScan(String senderName, ShardAvailability shards, ScanRequest request, long arrivalNanos) {
        JobReplica job = shards.getJob();
        if (!request.isPinned()
                && request.search() == null
                && job.getProgress().isFenced(request.client().attempt())) {
            context.sendMessage(senderName, Refusals.createRefusal(request, Status.FENCED));
            return;
        }
        Availability availability =
                request.isPinned() ? findPinAvailability(job, request) : findAvailability(shards, request);
        boolean isOverdue = availability == Availability.APPLYING && !mayWait(arrivalNanos);
        if (availability == Availability.UNAVAILABLE || isOverdue || responder.isOverloaded()) {
            context.sendMessage(senderName, Refusals.createRefusal(request, Status.UNAVAILABLE));
        } else if (availability == Availability.APPLYING) {
            deferRequest(ScanTask.QUEUED_BYTES, () -> admitScan(senderName, shards, request, arrivalNanos));
        } else if (request.isPinned()) {
            ScanTask task = new ScanTask(context, responder, job, senderName, request);
            context.runTask(context.getCopyLoop(), task::readStore, task::sendResults);
        } else {
            readers.addTask(new ScanTask(context, responder, job, senderName, request));
        }
    }

    private static Availability findAvailability(ShardAvailability shards, ScanRequest request) {
        shards.selectFloor(request.floor());
        return request.shard() < 0 ? Availability.UNAVAILABLE : shards.findAvailability(request.shard());
    }

    private static Availability findPinAvailability(JobReplica job, ScanRequest request) {
        if (job.getPins().findSnapshot(request.floor(), request.shard()) != null) {
            return Availability.READY;
        }
        ShardReplica shard = job.findShard(request.shard());
        boolean mayOpenSnapshot = shard != null
                && !request.floor().isAfter(shard.getCommitted())
                && !shard.getApplied().isAfter(request.floor());
        return mayOpenSnapshot ? Availability.APPLYING : Availability.UNAVAILABLE;
    }

    /** If the state is on the device, another replica would need several device reads for a refused key. */
    private boolean mayWait(long arrivalNanos) {
        long waitNanos = context.getSettings().reads().floorWaitNanos();
        return context.getNanos() - arrivalNanos
                < (context.getStore().isStateOnDevice() ? DEVICE_FLOOR_WAIT_FACTOR * waitNanos : waitNanos);
    }

    private void deferRequest(long queuedBytes, Runnable retry) {
        responder.addQueuedBytes(queuedBytes);
        waitingRequests.add(new WaitingRequest(queuedBytes, retry));
    }

    private void startWork() {
        readers.startFirstReader();
        requestTick();
    }

    private void requestTick() {
        if (!isTickRequested && (readers.hasOpenTasks() || !waitingRequests.isEmpty())) {
            isTickRequested = true;
            context.schedule(context.getSettings().reads().tickNanos(), this::handleTick);
        }
    }

    private void handleTick() {
        isTickRequested = false;
        for (int count = waitingRequests.size(); count > 0; count--) {
            WaitingRequest waiting = waitingRequests.remove();
            responder.addQueuedBytes(-waiting.queuedBytes);
            waiting.retry.run();
        }
        readers.widenPool();
        requestTick();
    }
}
