package io.keylane.storage.repair;

import io.keylane.protocol.Placement;
import io.keylane.protocol.message.RepairMessage;
import io.keylane.protocol.message.RepairMessage.JobProgress;
import io.keylane.protocol.message.RepairMessage.OutboxCopyRequest;
import io.keylane.protocol.message.RepairMessage.OutboxCopyResponse;
import io.keylane.protocol.message.RepairMessage.PinnedDigestRequest;
import io.keylane.protocol.message.RepairMessage.PinnedRunRequest;
import io.keylane.protocol.message.RepairMessage.RestoreOffer;
import io.keylane.protocol.message.RepairMessage.RestoreStatus;
import io.keylane.protocol.message.RepairMessage.RunRedirect;
import io.keylane.protocol.message.RepairMessage.RunUploadRequest;
import io.keylane.protocol.message.RepairMessage.RunVerificationRequest;
import io.keylane.protocol.message.RepairMessage.SegmentRequest;
import io.keylane.protocol.message.RepairMessage.SegmentResponse;
import io.keylane.protocol.message.RepairMessage.SnapshotRenewal;
import io.keylane.protocol.message.RepairMessage.SnapshotRequest;
import io.keylane.protocol.message.RepairMessage.SnapshotResponse;
import io.keylane.protocol.message.ReplicaReport;
import io.keylane.protocol.message.RunMessage;
import io.keylane.protocol.message.RunMessage.RunRequest;
import io.keylane.protocol.message.RunMessage.RunResponse;
import io.keylane.protocol.message.ScrubMessage.DigestResponse;
import io.keylane.storage.replica.JobControl;
import io.keylane.storage.replica.JobReplica;
import io.keylane.storage.replica.LogTrimmer;
import io.keylane.storage.replica.SegmentStager;
import io.keylane.storage.replica.ShardReplica;
import io.keylane.storage.runtime.StorageContext;
import io.keylane.storage.savepoint.RunFetcher;
import io.keylane.storage.savepoint.RunUploads;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/**
 * Repairs and moves one job's shards, and serves the repairs of its peers. A shard catches up from a peer's log if
 * possible. Otherwise it copies the runs that it lacks of a peer's snapshot, and logs the later segments meanwhile.
 *
 * <p>Thread ownership: the main loop.
 */
public final class JobRepair {
    private final StorageContext context;
    private final JobReplica job;
    private final JobControl control;
    private final SegmentStager stager;
    private final List<ShardRepair> repairs = new ArrayList<>();
    private final PeerReplicas peers;
    private final LogClient logClient;
    private final LogServer logServer;
    private final SnapshotClient snapshotClient;
    private final SnapshotServer snapshotServer;
    private final BackupServer backupServer;
    private final RunUploads uploads;
    private final RunFetcher fetcher;

    /** Whether the last round of repairs found nothing to do. */
    private boolean isIdle;

    public JobRepair(
            StorageContext context,
            JobReplica job,
            JobControl control,
            SegmentStager stager,
            LogTrimmer trimmer,
            NodeThrottles throttles) {
        this.context = context;
        this.job = job;
        this.control = control;
        this.stager = stager;
        this.peers = new PeerReplicas(context, job, control, trimmer);
        this.logClient = new LogClient(context, job, control, stager, trimmer, peers, throttles, repairs);
        this.logServer = new LogServer(context, job, throttles.outgoing);
        this.snapshotClient = new SnapshotClient(context, job, control, peers, logClient, throttles.incoming, repairs);
        this.snapshotServer = new SnapshotServer(context, job, throttles.outgoing);
        this.backupServer = new BackupServer(context, job, throttles.backups, throttles.backupDigests);
        this.uploads = new RunUploads(context, backupServer::readRuns, backupServer::paceTransfer);
        this.fetcher = new RunFetcher(context, snapshotClient::handleRuns);
    }

    public void handleMessage(String peer, RepairMessage message) {
        job.learnProgress(message.progress());
        if (message instanceof SegmentRequest request) {
            logServer.handleSegmentRequest(peer, request);
        } else if (message instanceof SegmentResponse response) {
            logClient.handleSegments(peer, response);
        } else if (message instanceof OutboxCopyRequest request) {
            logServer.handleOutboxRequest(peer, request);
        } else if (message instanceof OutboxCopyResponse response) {
            logClient.handleOutboxes(peer, response);
        } else if (message instanceof SnapshotRequest request) {
            snapshotServer.handleSnapshotRequest(peer, request);
        } else if (message instanceof SnapshotResponse response) {
            snapshotClient.handleSnapshots(peer, response);
        } else if (message instanceof SnapshotRenewal renewal) {
            snapshotServer.handleRenewal(peer, renewal);
        } else if (message instanceof PinnedRunRequest request) {
            backupServer.readRuns(request, response -> context.sendMessage(peer, response));
        } else if (message instanceof RunUploadRequest request) {
            uploads.handleRequest(peer, request);
        } else if (message instanceof RunVerificationRequest request) {
            uploads.handleRequest(peer, request);
        } else if (message instanceof RunRedirect redirect) {
            fetcher.handleRedirect(peer, redirect);
        } else if (message instanceof PinnedDigestRequest request) {
            backupServer.handleDigestRequest(peer, request);
        } else if (message instanceof RestoreOffer offer) {
            handleRestoreOffer(peer, offer);
        }
    }

    private void handleRestoreOffer(String tool, RestoreOffer offer) {
        peers.recordRestore();
        repairs.stream().filter(repair -> tool.equals(repair.restoreTool)).forEach(repair -> repair.restoreTool = null);
        Arrays.stream(offer.shards())
                .filter(shard -> shard < repairs.size())
                .forEach(shard -> repairs.get(shard).restoreTool = tool);
        int[] restoredShards = job.getShards().stream()
                .filter(shard -> shard.getState() == ShardReplica.State.LIVE
                        && shard.getApplied().equals(job.getProgress().getCommonCommit()))
                .mapToInt(ShardReplica::getIndex)
                .toArray();
        context.sendMessage(
                tool,
                new RestoreStatus(
                        job.getJobId(),
                        offer.requestId(),
                        JobProgress.NONE,
                        restoredShards,
                        (long) context.getMetrics().repairedBytes.count(),
                        snapshotClient.listCopyProgress()));
    }

    /** Ignores a message of another job. */
    public void handleRunMessage(String peer, RunMessage message) {
        if (message instanceof RunResponse response) {
            snapshotClient.handleRuns(peer, response);
        } else if (message instanceof RunRequest request
                && request.queries().stream()
                        .allMatch(query -> ShardReplica.getJobId(query.shard()) == job.getJobId())) {
            snapshotServer.handleRunRequest(peer, request);
        }
    }

    public void handleDigest(String peer, DigestResponse response) {
        snapshotClient.handleDigest(peer, response);
    }

    public void handleReport(String peer, ReplicaReport report) {
        peers.handleReport(peer, report);
    }

    public void updatePlacement(Placement placement) {
        peers.updatePlacement(placement);
    }

    public void handleDisconnect(String peer) {
        logClient.handleDisconnect(peer);
        snapshotClient.handleDisconnect(peer);
    }

    /** Adds this job's entries of {@link io.keylane.store.RunExchange#setMergeBarriers}. */
    public void collectMergeBarriers(Map<Long, Long> epochsByShard) {
        peers.collectMergeBarriers(epochsByShard);
    }

    /** Called periodically. */
    public void repairShards() {
        if (!control.hasPlacement()) {
            return;
        }
        while (repairs.size() < job.getShards().size()) {
            repairs.add(new ShardRepair(job.getShards().get(repairs.size())));
        }
        peers.sendReportsIfDue();
        boolean isCurrent = !stager.hasOrphans()
                && !logClient.hasShardsWithoutTail()
                && control.areAllShardsCurrent(context.getSettings().repair().delayNanos());
        if (!isCurrent || !isIdle) {
            job.applyDeferredSegments();
            logClient.repairShards();
            snapshotClient.repairShards();
            isIdle = isCurrent && snapshotClient.isIdle() && repairs.stream().allMatch(ShardRepair::isIdle);
        }
    }

    /** Makes {@code shards} copy the segments of their peers, although they lack no known commit. It replaces the last call's set. */
    public void setShardsWithoutTail(BitSet shards) {
        if (logClient.setShardsWithoutTail(shards)) {
            repairShards();
        }
    }

    /** Called periodically for a deleted job, whose responses no longer arrive. */
    public void expireLogRequests() {
        logClient.expireRequests();
    }

    /** Called periodically, also for a deleted job. */
    public void closeExpiredSnapshots() {
        snapshotServer.closeExpiredSessions();
        uploads.releaseIdleUploads();
        fetcher.releaseIdleDownloads();
    }
}
