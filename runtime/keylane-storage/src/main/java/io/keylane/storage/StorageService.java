package io.keylane.storage;

import io.keylane.protocol.DiskUsage;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.message.ControlMessage.PlacementUpdate;
import io.keylane.protocol.message.ControlMessage.StorageDirective;
import io.keylane.protocol.message.ControlMessage.StorageJobDirective;
import io.keylane.protocol.message.ControlMessage.StorageJobReport;
import io.keylane.protocol.message.DirectiveRejection;
import io.keylane.protocol.message.EditMessage;
import io.keylane.protocol.message.EditMessage.JobDeletion;
import io.keylane.protocol.message.EditMessage.PurgeRequest;
import io.keylane.protocol.message.EditMessage.PurgeResponse;
import io.keylane.protocol.message.LookupMessage.LookupRequest;
import io.keylane.protocol.message.RepairMessage;
import io.keylane.protocol.message.ReplicaReport;
import io.keylane.protocol.message.RunMessage;
import io.keylane.protocol.message.RunMessage.Purpose;
import io.keylane.protocol.message.ScrubMessage;
import io.keylane.protocol.message.SealMessage;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.message.StorageMessage.CommitNotice;
import io.keylane.protocol.message.StorageMessage.OutboxRequest;
import io.keylane.protocol.message.StorageMessage.ReadRequest;
import io.keylane.protocol.message.StorageMessage.ScanRequest;
import io.keylane.protocol.message.StorageMessage.SectionRequest;
import io.keylane.protocol.message.StorageMessage.StageQuery;
import io.keylane.protocol.message.StorageMessage.StageRequest;
import io.keylane.storage.lookup.LookupService;
import io.keylane.storage.repair.NodeThrottles;
import io.keylane.storage.repair.RunSharing;
import io.keylane.storage.replica.JobReplica;
import io.keylane.storage.replica.NodePurges;
import io.keylane.storage.runtime.StorageContext;
import io.keylane.storage.scrub.Scrubber;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Routes messages to the jobs of an open store. Thread ownership: the main loop. */
final class StorageService {
    private final StorageContext context;
    private final List<NodeEndpoint> coordinators;

    private final NodeThrottles throttles;
    private final LookupService lookups;
    private final Scrubber scrubber;
    private final NodePurges nodePurges;
    private final Optional<RunSharing> sharing;
    private final Map<Integer, HostedJob> jobs = new TreeMap<>();

    /** A delayed message must not create these jobs again. */
    private final Map<Integer, HostedJob> deletedJobs = new TreeMap<>();

    private long directiveTerm = Long.MIN_VALUE;
    private boolean hasDirective;
    private long directiveSequenceNumber;

    StorageService(
            StorageContext context,
            List<NodeEndpoint> coordinators,
            List<JobReplica> recoveredJobs,
            Supplier<DiskUsage> usageSupplier) {
        this.context = context;
        this.coordinators = coordinators;

        this.throttles = new NodeThrottles(context);
        this.lookups = new LookupService(context);
        this.nodePurges = new NodePurges(context);
        this.sharing = context.getStore().getRunExchange().map(exchange -> new RunSharing(context, exchange));
        this.scrubber = new Scrubber(context, usageSupplier, () -> jobs.values().stream()
                .map(job -> new Scrubber.Job(job.replica, job.control))
                .toList());
        recoveredJobs.forEach(job -> jobs.put(job.getJobId(), new HostedJob(context, job, throttles, coordinators)));
        runMaintenance();
    }

    Scrubber getScrubber() {
        return scrubber;
    }

    /** Returns false if the job is unknown. */
    boolean tryHandleRequest(String senderName, StorageMessage request) {
        HostedJob job = jobs.get(request.client().jobId());
        if (job == null) {
            return false;
        }
        if (request instanceof ReadRequest read) {
            job.reads.handleRead(senderName, job.availability, read);
        } else if (request instanceof StageRequest stage) {
            job.stager.handleRequest(senderName, stage);
        } else if (request instanceof StageQuery query) {
            job.stager.handleQuery(senderName, query);
        } else if (request instanceof ScanRequest scan) {
            job.reads.handleScan(senderName, job.availability, scan);
        } else if (request instanceof OutboxRequest outbox) {
            job.reads.handleOutboxRequest(senderName, job.replica, outbox);
        } else if (request instanceof SectionRequest sections) {
            job.sections.handleRequest(senderName, sections);
        } else if (request instanceof CommitNotice notice) {
            job.replica.learnLaneCommit(notice.shard(), notice.commit());
        }
        return true;
    }

    /** Returns false if the job is unknown. */
    boolean tryHandleLookup(String senderName, LookupRequest request) {
        HostedJob job = jobs.get(request.jobId());
        if (job != null) {
            lookups.handleRequest(senderName, job.replica, request);
        }
        return job != null;
    }

    void handleRepairMessage(String senderName, RepairMessage message) {
        if (!deletedJobs.containsKey(message.jobId())) {
            HostedJob job = getOrCreateJob(message.jobId());
            job.repair.handleMessage(senderName, message);
            job.seals.answerPendingTails();
        }
    }

    void handleSealMessage(String senderName, SealMessage message) {
        HostedJob job = jobs.get(message.jobId());
        if (job == null) {
            return;
        } else if (message instanceof SealMessage.TermResponse || message instanceof SealMessage.FenceResponse) {
            job.confirmation.handleResponse(senderName, message);
        } else {
            job.seals.handleRequest(senderName, message);
        }
    }

    void handleScrubMessage(String senderName, ScrubMessage message) {
        scrubber.handleMessage(senderName, message);
        if (message instanceof ScrubMessage.DigestResponse response) {
            jobs.values().forEach(job -> job.repair.handleDigest(senderName, response));
        }
    }

    void handleEditMessage(String senderName, EditMessage message) {
        if (message instanceof JobDeletion deletion && jobs.containsKey(deletion.jobId())) {
            HostedJob job = getOrCreateJob(deletion.jobId());
            jobs.remove(deletion.jobId());
            deletedJobs.put(deletion.jobId(), job);
            job.control.deleteJob();
            sharing.ifPresent(runs -> runs.deleteJob(deletion.jobId()));
        } else if (message instanceof PurgeRequest request
                && (request.jobId() == 0 || jobs.containsKey(request.jobId()))) {
            scrubber.closeSnapshots();
            String waitReason = advancePurge(request);
            boolean hasRewritten = request.jobId() != 0
                    && getOrCreateJob(request.jobId()).purges.hasRewritten(request.purgeId());
            context.sendMessage(senderName, new PurgeResponse(request.purgeId(), waitReason, hasRewritten));
        }
    }

    /** Returns what the purge waits for, or an empty string once it is complete. */
    private String advancePurge(PurgeRequest request) {
        for (int jobId : request.deletedJobIds()) {
            HostedJob deletedJob = deletedJobs.get(jobId);
            if (jobs.containsKey(jobId)
                    || (deletedJob != null
                            && !deletedJob.replica.getLog().getFiles().isEmpty())) {
                return "the deletion of jobId=" + jobId;
            }
        }
        if (!jobs.values().stream().allMatch(job -> job.purges.areShardsLive())) {
            return "the repair of its shards";
        }
        return request.jobId() == 0
                ? nodePurges.advancePurge(request)
                : getOrCreateJob(request.jobId()).purges.advancePurge(request);
    }

    void handleRunMessage(String senderName, RunMessage message) {
        if (message instanceof RunMessage.SealNotice && !getLogFailure().isEmpty()) {
            // The flush would fail on a full disk, and close the store before the log is trimmed.
            return;
        }
        if (message.purpose() == Purpose.SHARING) {
            sharing.ifPresent(runs -> runs.handleMessage(senderName, message));
        } else {
            jobs.values().forEach(job -> job.repair.handleRunMessage(senderName, message));
        }
    }

    void handleReplicaReport(String senderName, ReplicaReport report) {
        HostedJob job = jobs.get(report.jobId());
        if (job != null) {
            job.repair.handleReport(senderName, report);
        }
    }

    /** Returns whether the placement is new. */
    boolean handlePlacement(PlacementUpdate update) {
        boolean isNew = !deletedJobs.containsKey(update.jobId())
                && getOrCreateJob(update.jobId()).control.handlePlacement(update.placement());
        if (isNew) {
            getOrCreateJob(update.jobId()).repair.updatePlacement(update.placement());
            sharing.ifPresent(runs -> runs.updatePlacement(update.jobId(), update.placement()));
        }
        return isNew;
    }

    /** Returns whether the directive names a new job. */
    boolean handleDirective(String senderName, StorageDirective directive) {
        boolean isLatest = directive.term() > directiveTerm
                || (directive.term() == directiveTerm && directive.sequenceNumber() >= directiveSequenceNumber);
        if (isLatest) {
            directiveTerm = directive.term();
            hasDirective = true;
            directiveSequenceNumber = directive.sequenceNumber();
        } else {
            context.sendMessage(senderName, new DirectiveRejection(directiveTerm));
        }
        int jobCount = jobs.size();
        for (StorageJobDirective jobDirective : directive.jobs()) {
            if (!deletedJobs.containsKey(jobDirective.jobId())) {
                getOrCreateJob(jobDirective.jobId()).control.handleDirective(jobDirective, isLatest);
            }
        }
        return jobs.size() > jobCount;
    }

    void handleDisconnect(String nodeName) {
        jobs.values().forEach(job -> job.repair.handleDisconnect(nodeName));
        sharing.ifPresent(runs -> runs.handleDisconnect(nodeName));
    }

    /** Returns whether a leader has named the jobs of this node, which its disk may lack. */
    boolean hasDirective() {
        return hasDirective;
    }

    List<StorageJobReport> createJobReports() {
        return jobs.values().stream().map(job -> job.control.createReport()).toList();
    }

    /** Returns why a log cannot be written, or an empty string. */
    String getLogFailure() {
        return jobs.values().stream()
                .map(job -> job.replica.getLog().getFailure())
                .filter(failure -> !failure.isEmpty())
                .findFirst()
                .orElse("");
    }

    private HostedJob getOrCreateJob(int jobId) {
        return jobs.computeIfAbsent(
                jobId, id -> new HostedJob(context, new JobReplica(context, id), throttles, coordinators));
    }

    private void runMaintenance() {
        jobs.values().forEach(HostedJob::runMaintenance);
        deletedJobs.values().forEach(HostedJob::releaseResources);
        Map<Long, Long> mergeBarriers = new HashMap<>();
        jobs.values().forEach(job -> job.repair.collectMergeBarriers(mergeBarriers));
        sharing.ifPresent(runs -> runs.runMaintenance(
                mergeBarriers,
                jobs.values().stream().map(job -> job.control.getCommitRate()).toList()));
        context.getMetrics()
                .logBytes
                .set(jobs.values().stream()
                        .mapToLong(job -> job.replica.getLog().getDiskBytes())
                        .sum());
        context.schedule(context.getSettings().repair().delayNanos() / 2, this::runMaintenance);
    }
}
