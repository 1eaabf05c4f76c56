package io.keylane.storage.seal;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.format.CommitRecord;
import io.keylane.protocol.message.SealMessage.CommitRecordRequest;
import io.keylane.protocol.message.SealMessage.CommitRecordResponse;
import io.keylane.protocol.message.StorageMessage.Outbox;
import io.keylane.storage.replica.JobReplica;
import io.keylane.storage.replica.OutboxPage;
import io.keylane.storage.replica.ShardReplica;
import io.keylane.storage.runtime.StorageContext;
import java.util.List;

/** Reads the commit record at the start of a logged outbox, which need not be committed. Thread ownership: the main loop. */
final class CommitRecordServer {
    private final StorageContext context;
    private final JobReplica job;

    CommitRecordServer(StorageContext context, JobReplica job) {
        this.context = context;
        this.job = job;
    }

    void handleRequest(String senderName, CommitRecordRequest request) {
        readPart(senderName, request, 0, new ByteWriter());
    }

    /** An outbox can be far larger than its record, so this reads one part at a time. {@code prefix} has the earlier parts. */
    private void readPart(String senderName, CommitRecordRequest request, int partIndex, ByteWriter prefix) {
        ShardReplica shard = job.findShard(request.shard());
        long epoch = request.checkpoint().epoch();
        if (shard == null
                || !shard.getHistory().getTip().coversCheckpoint(request.checkpoint())
                || epoch <= shard.getHistory().getOutboxFloorEpoch()
                || job.getLog().isStalled()) {
            return;
        }
        OutboxPage page = OutboxPage.selectOldest(shard, epoch - 1, partIndex, epoch, 1);
        OutboxPage.readPages(context, job, List.of(page), () -> {
            if (page.isCorrupt()) {
                return;
            }
            List<Outbox> parts = page.getOutboxes();
            parts.forEach(part -> prefix.writeBytes(part.bytes()));
            byte[] bytes = prefix.toByteArray();
            if (parts.stream().anyMatch(Outbox::hasMoreParts) && CommitRecord.needsMoreBytes(bytes)) {
                readPart(senderName, request, partIndex + 1, prefix);
            } else {
                context.sendMessage(
                        senderName,
                        new CommitRecordResponse(
                                job.getJobId(),
                                request.requestId(),
                                request.shard(),
                                request.checkpoint(),
                                CommitRecord.extractBytes(bytes)));
            }
        });
    }
}
