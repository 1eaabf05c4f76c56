package io.keylane.coordinator.leader.membership;

import io.keylane.coordinator.leader.backup.BackupHolders;
import io.keylane.coordinator.leader.backup.JobBackups;
import io.keylane.coordinator.leader.backup.LogLossRecovery;
import io.keylane.coordinator.leader.context.LeaderContext;
import io.keylane.coordinator.planning.PlacementPlanner;
import io.keylane.coordinator.planning.StorageNodeView;
import io.keylane.coordinator.planning.TaskAssigner;
import io.keylane.coordinator.state.Change;
import io.keylane.coordinator.state.Command;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.coordinator.state.Lifecycle;
import io.keylane.protocol.DiskUsage;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.Placement;
import io.keylane.protocol.ShardCommits;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.message.BackupMessage;
import io.keylane.protocol.message.ControlMessage.PlacementUpdate;
import io.keylane.protocol.message.ControlMessage.StorageDirective;
import io.keylane.protocol.message.ControlMessage.StorageJobDirective;
import io.keylane.protocol.message.ControlMessage.StorageJobReport;
import io.keylane.protocol.message.ControlMessage.StorageReport;
import io.keylane.protocol.message.EditMessage.JobDeletion;
import io.keylane.protocol.message.SealMessage.FenceRequest;
import io.keylane.protocol.message.SealMessage.FenceResponse;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The storage nodes that the leader knows from reports or placements, and the directives to them. */
public final class StorageRegistry {
    /** A zone whose nodes are all down usually returns, and its shards would fill the other zones. */
    private static final int ZONE_DELAY_FACTOR = 12;

    /** A process that reports a failed disk is not rebooting. */
    private static final Duration MAX_DISK_FAILURE_DELAY = Duration.ofSeconds(30);

    private final class Node {
        final FailureDetector detector = new FailureDetector(context);
        final StorageProcesses processes = new StorageProcesses(context);
        NodeEndpoint endpoint;

        @Nullable
        StorageReport report;

        long lastBroadcastNanos;
        long lastDirectiveNanos;
        long nextZoneProposalNanos;
        long lastAvailableNanos = context.clock.getNanos();

        /** When the node's whole zone was last down. Its nodes return one by one. */
        long lastZoneOutageNanos;

        Node(NodeEndpoint endpoint) {
            this.endpoint = endpoint;
        }

        StorageNodeView.Health getHealth() {
            if (detector.isAlive() && (report == null || report.diskFailure().isEmpty())) {
                return report == null ? StorageNodeView.Health.UNKNOWN : StorageNodeView.Health.AVAILABLE;
            }
            return isLost() ? StorageNodeView.Health.LOST : StorageNodeView.Health.UNAVAILABLE;
        }

        private boolean isLost() {
            Duration delay = context.timeouts.shardMoveDelay();
            if (isZoneDown()) {
                lastZoneOutageNanos = context.clock.getNanos();
            }
            return context.clock.hasElapsed(Math.max(lastAvailableNanos, lastZoneOutageNanos), delay)
                    || context.clock.hasElapsed(lastAvailableNanos, delay.multipliedBy(ZONE_DELAY_FACTOR))
                    || (detector.isAlive() && context.clock.hasElapsed(lastAvailableNanos, MAX_DISK_FAILURE_DELAY));
        }

        /**
         * In a cluster with zones, the holders of replicas whose zone no leader has recorded count as one zone, which may
         * have had the last leader.
         */
        private boolean isZoneDown() {
            List<Node> members = nodes.values().stream()
                    .filter(other -> Objects.equals(other.findZone(), findZone()))
                    .filter(other -> !context.state.getStorageMembership().isDecommissioned(other.endpoint.name()))
                    .toList();
            String zone = findZone();
            boolean hasZone = zone == null
                    ? nodes.values().stream().anyMatch(other -> !other.getZone().isEmpty())
                    : !zone.isEmpty();
            return hasZone
                    && members.stream().noneMatch(member -> member.detector.isAlive())
                    && members.stream()
                                    .filter(member -> zone != null || holdsReplica(member.endpoint.name()))
                                    .count()
                            > 1;
        }

        private @Nullable String findZone() {
            return report == null ? context.state.findZone(endpoint.name()) : report.zone();
        }

        String getZone() {
            return Objects.requireNonNullElse(findZone(), "");
        }
    }

    public final LogLossRecovery recovery;

    /** All nodes get the same directive for one revision of a job. */
    private final IdentityHashMap<JobRecord, StorageJobDirective> directivesByJob = new IdentityHashMap<>();

    private final LeaderContext context;
    private final Map<String, Node> nodes = new TreeMap<>();

    /** By job name, the nodes that none of its workers reaches. */
    private final Map<String, Set<String>> cutOffNodes = new HashMap<>();

    /** See {@link #abandonNode}. */
    private final Set<String> abandonedNames = new HashSet<>();

    public StorageRegistry(LeaderContext context) {
        this.context = context;
        this.recovery = new LogLossRecovery(context, this);
    }

    public void handleReport(StorageReport report) {
        Node node = getNode(report.endpoint());
        if (node.report != null
                && !node.processes.acceptReport(report, node.report, node.detector.getLastMessageNanos())) {
            return;
        }
        if (node.report == null || !node.endpoint.equals(report.endpoint())) {
            context.environment.getTransport().registerEndpoint(report.endpoint());
        }
        boolean isNewProcess = node.report == null || node.report.incarnation() != report.incarnation();
        node.endpoint = report.endpoint();
        node.report = report;
        abandonedNames.remove(report.endpoint().name());
        node.detector.recordMessage();
        if (report.diskFailure().isEmpty()) {
            node.lastAvailableNanos = context.clock.getNanos();
        }
        recordZone(node);
        sendPlacements(report);
        boolean hasOnlyLaneCommits =
                !report.jobs().isEmpty() && context.state.getJobs().stream().allMatch(JobRecord::permitsLaneCommits);
        if (isNewProcess
                || context.clock.hasElapsed(
                        hasOnlyLaneCommits ? node.lastDirectiveNanos : node.lastBroadcastNanos,
                        context.getAnswerInterval(hasOnlyLaneCommits))) {
            sendDirective(report);
        }
        recovery.handleReport(report);
        listJobIds(report)
                .filter(context.state::isDeleted)
                .forEach(jobId -> sendDeletion(report.endpoint().name(), new JobDeletion(jobId)));
    }

    /** A log that may have lost entries may also lack a seal, so it first needs the reports of the backup's holders. */
    public void handleFenceRequest(String nodeName, FenceRequest request) {
        for (JobRecord job : context.state.getJobs()) {
            if (job.jobId() == request.jobId()
                    && !(job.lifecycle() instanceof Lifecycle.LogLost)
                    && hasHeardBackupHolders(job)
                    && findNodeAhead(job) == null) {
                StorageJobDirective directive = createJobDirective(job);
                context.sendJobMessage(
                        job,
                        nodeName,
                        new FenceResponse(
                                job.jobId(),
                                request.requestId(),
                                context.state.getIdentity().historyId(),
                                context.getDirectiveTerm(),
                                directive.attempt(),
                                directive.shardFences()));
            }
        }
    }

    /** If all disks are full, only the deletion itself frees the space for its backup. */
    private void sendDeletion(String nodeName, JobDeletion deletion) {
        if (listLiveReports().stream().noneMatch(report -> report.diskFailure().isEmpty())) {
            context.environment.getTransport().sendMessage(nodeName, deletion);
        } else {
            context.sendMessage(nodeName, deletion);
        }
    }

    private void recordZone(Node node) {
        String name = node.endpoint.name();
        if (!node.getZone().equals(Objects.requireNonNullElse(context.state.findZone(name), ""))
                && context.clock.getNanos() >= node.nextZoneProposalNanos) {
            node.nextZoneProposalNanos =
                    context.clock.getNanos() + context.timeouts.proposal().toNanos();
            context.log.proposeCommand(new Command("", 0, new Change.RecordZone(name, node.getZone())).toBytes());
        }
    }

    /** Applies the log's history to the reports that arrived before it had one. */
    public void maskOtherHistories() {
        for (Node node : nodes.values()) {
            node.report = node.report == null ? null : recovery.clusterBackups.maskOtherHistory(node.report);
        }
    }

    /** Returns the ids of the jobs of which the node has data or a backup. */
    public static IntStream listJobIds(StorageReport report) {
        return IntStream.concat(
                        report.jobs().stream().mapToInt(StorageJobReport::jobId),
                        report.backups().stream().mapToInt(BackupMessage.BackupPosition::jobId))
                .distinct();
    }

    /** Returns the last report of each node that is alive. */
    public List<StorageReport> listLiveReports() {
        return nodes.values().stream()
                .filter(node -> node.detector.isAlive())
                .map(node -> node.report)
                .filter(Objects::nonNull)
                .toList();
    }

    /** {@code unreachableNodes} has one list for each worker of {@code job}. */
    void recordCutOffNodes(JobRecord job, List<List<String>> unreachableNodes) {
        if (unreachableNodes.isEmpty()) {
            cutOffNodes.remove(job.name());
            return;
        }
        cutOffNodes.put(
                job.name(),
                unreachableNodes.stream()
                        .limit(1)
                        .flatMap(List::stream)
                        .filter(name -> unreachableNodes.stream().allMatch(names -> names.contains(name)))
                        .collect(Collectors.toSet()));
    }

    /** Returns whether the job has workers, and each node is reached by one of them. */
    public boolean isReachedByWorkers(JobRecord job) {
        return Set.of().equals(cutOffNodes.get(job.name()));
    }

    public Set<String> getCutOffNodes(JobRecord job) {
        return cutOffNodes.getOrDefault(job.name(), Set.of());
    }

    public void handleDisconnect(String nodeName) {
        Node node = nodes.get(nodeName);
        if (node != null) {
            node.detector.recordDisconnect();
        }
    }

    /** Sends the committed state to each live node; {@code isPlacementChanged} adds the placements that it lacks. */
    public void broadcastDirectives(boolean isPlacementChanged) {
        directivesByJob.clear();
        for (Node node : nodes.values()) {
            StorageReport report = node.report;
            if (report != null && node.detector.isAlive()) {
                if (isPlacementChanged) {
                    sendPlacements(report);
                }
                sendDirective(report);
                node.lastBroadcastNanos = context.clock.getNanos();
            }
        }
    }

    /** Returns the placement of a new job, or null while it must wait for more nodes. {@code requestNanos} is when the wait began. */
    public @Nullable Placement planFirstPlacement(
            int keyGroupCount, List<SourcePosition> positions, long requestNanos) {
        if (recovery.isPending()) {
            return null;
        }
        // Such a node may have failed before the request.
        if (nodes.values().stream()
                .anyMatch(node -> node.detector.isAlive() && node.detector.getLastMessageNanos() < requestNanos)) {
            return null;
        }
        boolean hasGracePeriodElapsed = context.clock.hasElapsed(requestNanos, context.timeouts.startupGrace());
        List<StorageNodeView> views =
                getViews(null).stream().filter(StorageNodeView::acceptsShards).toList();
        boolean isReady = views.size() >= Placement.REPLICA_COUNT
                && (hasGracePeriodElapsed || views.size() >= context.settings.expectedStorageNodeCount());
        return isReady
                ? PlacementPlanner.createPlacement(TaskAssigner.sortKeyGroups(keyGroupCount, positions), views)
                : null;
    }

    /** Returns the nodes of {@code job}'s placement in its order, then all other nodes. */
    public List<StorageNodeView> getViews(@Nullable JobRecord job) {
        Map<String, Node> orderedNodes = new LinkedHashMap<>();
        if (job != null) {
            job.placement().nodes().forEach(endpoint -> orderedNodes.put(endpoint.name(), getNode(endpoint)));
        }
        orderedNodes.putAll(nodes);
        return orderedNodes.values().stream().map(node -> createView(node, job)).toList();
    }

    public @Nullable StorageReport findReport(String nodeName) {
        Node node = nodes.get(nodeName);
        return node == null ? null : node.report;
    }

    /** Records an operator's statement that a dead node will not return. This leader then waits for none of its backups. */
    public void abandonNode(String nodeName) {
        Node node = nodes.get(nodeName);
        if (node == null || node.report == null || !node.detector.isAlive()) {
            abandonedNames.add(nodeName);
        }
    }

    public boolean isAbandoned(String nodeName) {
        return abandonedNames.contains(nodeName);
    }

    /** Returns whether the node has been unavailable for longer than the shard move delay. */
    public boolean isLost(String nodeName) {
        Node node = nodes.get(nodeName);
        return node == null
                ? context.clock.hasElapsed(0, context.timeouts.shardMoveDelay())
                : node.getHealth() == StorageNodeView.Health.LOST;
    }

    public boolean holdsReplica(String nodeName) {
        return context.state.getJobs().stream().anyMatch(job -> job.placement().hasReplicaOn(nodeName));
    }

    boolean isResponsive(String nodeName) {
        Node node = nodes.get(nodeName);
        return node != null
                && node.report != null
                && node.report.diskFailure().isEmpty()
                && node.detector.isResponsive();
    }

    public boolean isAlive(NodeEndpoint endpoint) {
        return getNode(endpoint).detector.isAlive();
    }

    /**
     * Returns whether a quorum of the backup's holders has reported no backup that is ahead of {@code job}. The log then has
     * each announced commit, and {@link #findNodeAhead} is meaningful.
     */
    public boolean hasQuorumReported(JobRecord job) {
        return getHolders(job).hasQuorum(name -> hasReportedNoNewerBackup(name, job) && !hasFailedDisk(name));
    }

    /** Like {@link #hasQuorumReported}, but it stays true if their disks fail. */
    public boolean hasHeardBackupHolders(JobRecord job) {
        return getHolders(job).hasQuorum(name -> hasReportedNoNewerBackup(name, job));
    }

    public BackupHolders getHolders(JobRecord job) {
        return new BackupHolders(job.placement(), this::isAbandoned);
    }

    private boolean hasReportedNoNewerBackup(String nodeName, JobRecord job) {
        StorageReport report = findReport(nodeName);
        return report != null && !JobBackups.hasNewerBackup(report, job);
    }

    private boolean hasFailedDisk(String nodeName) {
        StorageReport report = findReport(nodeName);
        return report != null && !report.diskFailure().isEmpty();
    }

    /** Describes a node that has seen a commit that {@code job} lacks, or returns null. */
    public @Nullable String findNodeAhead(JobRecord job) {
        ShardCommits commits = job.recoveryPoint().computeShardCommits();
        for (Node node : nodes.values()) {
            StorageJobReport report = findJobReport(node.report, job);
            if (report != null && isAhead(report, job, commits)) {
                return "storage node '%s' has attempt=%d, checkpoint=%s, placementVersion=%d"
                        .formatted(
                                node.endpoint.name(),
                                report.highestAttempt(),
                                report.highestApplied(),
                                report.placementVersion());
            }
        }
        return recovery.findSuccessor(job);
    }

    private static boolean isAhead(StorageJobReport report, JobRecord job, ShardCommits commits) {
        boolean hasUnknownCommit = job.mayHaveUnrecordedCommits()
                ? report.leads() != null && report.leads().hasLaterDirective(commits)
                : report.highestApplied().isAfter(job.recoveryPoint().getHighestCommit())
                        || (report.leads() != null && report.leads().isAfter(commits));
        return report.highestAttempt() > job.attempt().number()
                || hasUnknownCommit
                || report.placementVersion() > job.placement().version();
    }

    private Node getNode(NodeEndpoint endpoint) {
        return nodes.computeIfAbsent(endpoint.name(), name -> new Node(endpoint));
    }

    private StorageNodeView createView(Node node, @Nullable JobRecord job) {
        StorageJobReport jobReport = job == null ? null : findJobReport(node.report, job);
        boolean isDecommissioned = context.state.getStorageMembership().isDecommissioned(node.endpoint.name());
        return new StorageNodeView(
                node.endpoint,
                node.getZone(),
                node.getHealth(),
                isDecommissioned,
                isDecommissioned && holdsReplica(node.endpoint.name()),
                jobReport == null ? 0 : jobReport.placementVersion(),
                jobReport == null
                        ? Set.of()
                        : Arrays.stream(jobReport.laggingShards()).boxed().collect(Collectors.toSet()),
                node.report == null ? DiskUsage.UNKNOWN : node.report.diskUsage());
    }

    private static @Nullable StorageJobReport findJobReport(@Nullable StorageReport report, JobRecord job) {
        return report == null
                ? null
                : report.jobs().stream()
                        .filter(jobReport -> jobReport.jobId() == job.jobId())
                        .findFirst()
                        .orElse(null);
    }

    /** A node that is ahead gets none: a placement from a log with lost entries could make it delete live shards. */
    private void sendPlacements(StorageReport report) {
        for (JobRecord job : getJobsOfNode(report)) {
            StorageJobReport jobReport = findJobReport(report, job);
            if (jobReport == null
                    || (jobReport.placementVersion() < job.placement().version()
                            && !isAhead(jobReport, job, job.recoveryPoint().computeShardCommits()))) {
                context.sendMessage(report.endpoint().name(), new PlacementUpdate(job.jobId(), job.placement()));
            }
        }
    }

    private void sendDirective(StorageReport report) {
        getNode(report.endpoint()).lastDirectiveNanos = context.clock.getNanos();
        if (directivesByJob.size() > context.state.getJobs().size()) {
            directivesByJob.clear();
        }
        List<StorageJobDirective> jobs = getJobsOfNode(report).stream()
                .map(job -> directivesByJob.computeIfAbsent(job, StorageRegistry::createJobDirective))
                .toList();
        context.sendMessage(
                report.endpoint().name(),
                new StorageDirective(
                        context.getDirectiveTerm(),
                        context.allocateSequenceNumber(),
                        jobs,
                        context.state.getIdentity().historyId()));
    }

    private static StorageJobDirective createJobDirective(JobRecord job) {
        return new StorageJobDirective(
                job.jobId(),
                job.attempt().number(),
                job.getCompleted(),
                job.getDeletableEpoch(),
                job.pins(),
                job.recoveryPoint().getEventTime().getComparisonLimit(),
                job.recoveryPoint().computeShardLeads(),
                job.computeShardFences());
    }

    /** Omits a job whose last commit lacks its backup, unless full disks prevent that: they need directives to trim their logs. */
    private List<JobRecord> getJobsOfNode(StorageReport report) {
        String nodeName = report.endpoint().name();
        return context.state.getJobs().stream()
                .filter(job -> !(job.lifecycle() instanceof Lifecycle.LogLost))
                .filter(job -> !context.barrier.isAwaitingAck(job.jobId())
                        || !getHolders(job).hasQuorum(name -> !hasFailedDisk(name)))
                .filter(job -> job.placement().nodes().stream()
                        .anyMatch(endpoint -> endpoint.name().equals(nodeName)))
                .toList();
    }
}
