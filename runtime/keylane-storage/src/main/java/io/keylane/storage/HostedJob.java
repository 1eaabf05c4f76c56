package io.keylane.storage;

import io.keylane.protocol.NodeEndpoint;
import io.keylane.storage.read.ReadService;
import io.keylane.storage.read.ShardAvailability;
import io.keylane.storage.repair.JobRepair;
import io.keylane.storage.repair.NodeThrottles;
import io.keylane.storage.replica.JobControl;
import io.keylane.storage.replica.JobPurges;
import io.keylane.storage.replica.JobReplica;
import io.keylane.storage.replica.LogTrimmer;
import io.keylane.storage.replica.SegmentStager;
import io.keylane.storage.runtime.StorageContext;
import io.keylane.storage.seal.FenceConfirmation;
import io.keylane.storage.seal.SealServer;
import io.keylane.storage.section.SectionServer;
import java.util.List;

/** Connects the parts that serve one job. Thread ownership: the main loop. */
final class HostedJob {
    final JobReplica replica;
    final ShardAvailability availability;
    final JobControl control;
    final SegmentStager stager;
    /** Has its own queue, budget and readers, so that the backlog of another job delays no read of this one. */
    final ReadService reads;

    final SectionServer sections;
    final JobRepair repair;
    final JobPurges purges;
    final SealServer seals;
    final FenceConfirmation confirmation;
    private final LogTrimmer trimmer;

    HostedJob(StorageContext context, JobReplica replica, NodeThrottles throttles, List<NodeEndpoint> coordinators) {
        this.replica = replica;
        this.availability = new ShardAvailability(replica);
        this.control = new JobControl(context, replica);
        this.trimmer = new LogTrimmer(context, replica);
        this.stager = new SegmentStager(context, replica, trimmer);
        this.reads = new ReadService(context);
        this.sections = new SectionServer(context, replica);
        this.repair = new JobRepair(context, replica, control, stager, trimmer, throttles);

        this.purges = new JobPurges(context, replica, control, trimmer);
        this.seals = new SealServer(context, replica, repair);
        this.confirmation = new FenceConfirmation(context, replica, coordinators);
        replica.getApplier().start();
    }

    /** All that a deleted job still does. */
    void releaseResources() {
        reads.endReaders();
        sections.releaseUnusedCache();
        repair.expireLogRequests();
        repair.closeExpiredSnapshots();
    }

    void runMaintenance() {
        control.sampleCommit();
        replica.getApplier().applySegments();
        repair.repairShards();
        repair.closeExpiredSnapshots();
        trimmer.trimLog();
        seals.answerPendingTails();
        if (control.hasPlacement()) {
            confirmation.sendRequestsIfDue();
        }
        sections.releaseUnusedCache();
    }
}
