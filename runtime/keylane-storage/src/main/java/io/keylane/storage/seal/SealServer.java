package io.keylane.storage.seal;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.SealMessage;
import io.keylane.protocol.message.SealMessage.CommitRecordRequest;
import io.keylane.protocol.message.SealMessage.SealRequest;
import io.keylane.protocol.message.SealMessage.SealResponse;
import io.keylane.protocol.message.SealMessage.ShardTip;
import io.keylane.protocol.message.SealMessage.TailRequest;
import io.keylane.protocol.message.SealMessage.TailResponse;
import io.keylane.storage.repair.JobRepair;
import io.keylane.storage.replica.JobReplica;
import io.keylane.storage.replica.ShardReplica;
import io.keylane.storage.runtime.StorageContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Answers the leader's requests during a seal of one job. None of them commits a segment, because only the Raft entry with the seal's result decides.
 *
 * <p>Thread ownership: the main loop.
 */
public final class SealServer {
    /** A request for a tail that some of its shards lack. The leader repeats it while it needs the copy. */
    private record PendingTail(String leaderName, TailRequest request, long arrivalNanos) {}

    private final StorageContext context;
    private final JobReplica job;
    private final JobRepair repair;
    private final CommitRecordServer commitRecords;
    private final List<PendingTail> pendingTails = new ArrayList<>();

    public SealServer(StorageContext context, JobReplica job, JobRepair repair) {
        this.context = context;
        this.job = job;
        this.repair = repair;
        this.commitRecords = new CommitRecordServer(context, job);
    }

    public void handleRequest(String senderName, SealMessage message) {
        if (!job.getFences().checkConfirmation()) {
            return;
        } else if (message instanceof SealRequest request) {
            sealShards(senderName, request);
        } else if (message instanceof TailRequest request) {
            handleTailRequest(senderName, request);
        } else if (message instanceof CommitRecordRequest request) {
            commitRecords.handleRequest(senderName, request);
        }
    }

    /** Called periodically, and after each page of a repair. */
    public void answerPendingTails() {
        if (pendingTails.isEmpty()) {
            return;
        }
        long timeoutNanos = context.getSettings().repair().timeoutNanos();
        List<PendingTail> copiedTails =
                pendingTails.stream().filter(tail -> hasTail(tail.request)).toList();
        copiedTails.forEach(tail -> sendTailResponse(tail.leaderName, tail.request));
        pendingTails.removeIf(
                tail -> copiedTails.contains(tail) || context.getNanos() - tail.arrivalNanos >= timeoutNanos);
        updateRepair();
    }

    private void sealShards(String senderName, SealRequest request) {
        List<ShardTip> tips = new ArrayList<>();
        for (ShardReplica shard : streamOwnedShards(request.shards()).toList()) {
            job.getFences().raiseFence(shard.getIndex(), request.attempt() + 1);
            tips.add(new ShardTip(
                    shard.getIndex(), shard.getTip(), job.getVerification().isVerified(shard, request.attempt())));
        }
        context.sendMessage(senderName, new SealResponse(job.getJobId(), request.requestId(), tips));
    }

    private void handleTailRequest(String senderName, TailRequest request) {
        streamOwnedShards(request.shards()).forEach(shard -> job.getFences()
                .raiseFence(shard.getIndex(), request.checkpoint().attempt() + 1));
        sendTailResponse(senderName, request);
        pendingTails.removeIf(
                tail -> tail.leaderName.equals(senderName) && Arrays.equals(tail.request.shards(), request.shards()));
        if (!hasTail(request)) {
            pendingTails.add(new PendingTail(senderName, request, context.getNanos()));
        }
        updateRepair();
    }

    private void updateRepair() {
        BitSet shards = new BitSet();
        for (PendingTail tail : pendingTails) {
            streamOwnedShards(tail.request.shards())
                    .filter(shard -> tail.request.checkpoint().isAfter(shard.getTip()))
                    .forEach(shard -> shards.set(shard.getIndex()));
        }
        repair.setShardsWithoutTail(shards);
    }

    private void sendTailResponse(String leaderName, TailRequest request) {
        int[] shards = streamOwnedShards(request.shards())
                .filter(shard -> hasSegment(shard, request.checkpoint()))
                .mapToInt(ShardReplica::getIndex)
                .toArray();
        // During a stall, each repetition of the request would add a response that waits in memory.
        if (shards.length > 0 && !job.getLog().isStalled()) {
            var response = new TailResponse(job.getJobId(), request.requestId(), request.checkpoint(), shards);
            job.getLog().runWhenDurable(() -> context.sendMessage(leaderName, response));
        }
    }

    private boolean hasTail(TailRequest request) {
        return streamOwnedShards(request.shards()).allMatch(shard -> hasSegment(shard, request.checkpoint()));
    }

    /** As for an acknowledgment, the shard must also have all ancestors and unpublished outboxes. */
    private boolean hasSegment(ShardReplica shard, CheckpointId checkpoint) {
        return job.isServing(shard)
                && (shard.getTip().coversCheckpoint(checkpoint)
                        || shard.getCommitted().coversCheckpoint(checkpoint));
    }

    private Stream<ShardReplica> streamOwnedShards(int[] shards) {
        return Arrays.stream(shards)
                .mapToObj(job::findShard)
                .filter(Objects::nonNull)
                .filter(ShardReplica::isOwned);
    }
}
