package io.keylane.storage;

import io.keylane.protocol.message.RepairMessage;
import io.keylane.protocol.message.RepairMessage.OutboxCopyRequest;
import io.keylane.protocol.message.RepairMessage.SegmentRequest;
import io.keylane.protocol.message.RepairMessage.SnapshotRequest;
import io.keylane.storage.latency.ResponseScheduler;
import io.keylane.storage.read.ReadService;
import io.keylane.storage.read.ShardAvailability;
import io.keylane.storage.repair.LogServer;
import io.keylane.storage.repair.RepairClient;
import io.keylane.storage.repair.RepairThrottle;
import io.keylane.storage.repair.SnapshotServer;
import io.keylane.storage.replica.JobControl;
import io.keylane.storage.replica.JobPurges;
import io.keylane.storage.replica.JobReplica;
import io.keylane.storage.replica.LogTrimmer;
import io.keylane.storage.replica.SegmentStager;
import io.keylane.storage.runtime.StorageContext;

/** Connects the parts that serve one job. Thread ownership: the main loop. */
final class HostedJob {
    final JobReplica replica;
    final ShardAvailability availability;
    final JobControl control;
    final SegmentStager stager;
    /** Has its own queue, budget and readers, so that the backlog of another job delays no read of this one. */
    final ReadService reads;

    final RepairClient repairClient;
    final JobPurges purges;
    private final LogTrimmer trimmer;
    private final LogServer logServer;
    private final SnapshotServer snapshotServer;

    HostedJob(StorageContext context, JobReplica replica, ResponseScheduler scheduler, RepairThrottle throttle) {
        this.replica = replica;
        this.availability = new ShardAvailability(replica);
        this.control = new JobControl(context, replica);
        this.stager = new SegmentStager(context, replica, scheduler);
        this.reads = new ReadService(context, scheduler);
        this.repairClient = new RepairClient(context, replica, control, stager, throttle);
        this.trimmer = new LogTrimmer(context, replica);
        this.purges = new JobPurges(context, replica, control, trimmer);
        this.logServer = new LogServer(context, replica, trimmer);
        this.snapshotServer = new SnapshotServer(context, replica, trimmer);
        replica.getApplier().start();
    }

    void handleRepairMessage(String peer, RepairMessage message) {
        replica.learnProgress(message.progress());
        if (message instanceof SegmentRequest request) {
            logServer.handleSegmentRequest(peer, request);
        } else if (message instanceof OutboxCopyRequest request) {
            logServer.handleOutboxRequest(peer, request);
        } else if (message instanceof SnapshotRequest request) {
            snapshotServer.handleRequest(peer, request);
        } else {
            repairClient.handleResponse(peer, message);
        }
    }

    /** All that a deleted job still does. */
    void releaseResources() {
        reads.endReaders();
        snapshotServer.closeExpiredSessions();
    }

    void runMaintenance() {
        control.sampleCommit();
        replica.getApplier().applySegments();
        repairClient.repairShards();
        snapshotServer.closeExpiredSessions();
        trimmer.trimLog();
    }
}
