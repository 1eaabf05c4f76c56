package io.keylane.storage;

import io.keylane.protocol.DiskUsage;
import io.keylane.protocol.HistoryIds;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.message.BackupMessage;
import io.keylane.protocol.message.ControlMessage.PlacementUpdate;
import io.keylane.protocol.message.ControlMessage.RegistrationRefusal;
import io.keylane.protocol.message.ControlMessage.ScrubReport;
import io.keylane.protocol.message.ControlMessage.StorageDirective;
import io.keylane.protocol.message.ControlMessage.StorageJobReport;
import io.keylane.protocol.message.ControlMessage.StorageReport;
import io.keylane.protocol.message.EditMessage;
import io.keylane.protocol.message.LookupMessage;
import io.keylane.protocol.message.LookupMessage.KeyStatus;
import io.keylane.protocol.message.LookupMessage.LookupRequest;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.RepairMessage;
import io.keylane.protocol.message.ReplicaReport;
import io.keylane.protocol.message.RunMessage;
import io.keylane.protocol.message.ScrubMessage;
import io.keylane.protocol.message.SealMessage;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.message.StorageMessage.Status;
import io.keylane.protocol.message.TrafficClass;
import io.keylane.protocol.runtime.Environment;
import io.keylane.protocol.runtime.MessageHandler;
import io.keylane.protocol.runtime.ReportSender;
import io.keylane.storage.lookup.NoticeRelay;
import io.keylane.storage.object.ObjectStoreAccess;
import io.keylane.storage.read.Refusals;
import io.keylane.storage.replica.JobRecovery;
import io.keylane.storage.replica.JobReplica;
import io.keylane.storage.runtime.Disk;
import io.keylane.storage.runtime.StorageContext;
import io.keylane.storage.runtime.StorageMetrics;
import io.keylane.storage.runtime.StorageSettings;
import io.keylane.storage.runtime.StoreProvider;
import io.keylane.store.StoreException;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state machine of a storage node.
 *
 * <p>When the store fails, the node drops all its state and opens the disk again, as a restart would. Meanwhile it
 * refuses requests and reports the failure. Only corruption that prevents two consecutive openings
 * discards the store; the node then repairs all shards from its log and its peers.
 *
 * <p>Thread ownership: the main loop.
 */
public final class StorageNode implements MessageHandler {
    private static final Logger LOGGER = LoggerFactory.getLogger(StorageNode.class);
    private static final int CORRUPTION_COUNT_BEFORE_QUARANTINE = 2;
    private static final long DISK_USAGE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A leader without a history chooses one from the answers. */
    private static final Message CLUSTER_BACKUP_REQUEST = new BackupMessage.BackupRequest(0);

    private record RecoveredDisk(List<JobReplica> jobs, CoordinatorBackups backups, DiskUsage usage) {}

    private final Environment environment;
    private final NoticeRelay notices = new NoticeRelay();
    private final List<NodeEndpoint> coordinators;
    private final ReportSender reports;
    private final String zone;
    private final StorageSettings settings;
    private final Disk disk;
    private final StoreProvider storeProvider;
    private final StorageMetrics metrics;
    private final long incarnation;
    private CompletableFuture<Boolean> contextClosed = CompletableFuture.completedFuture(true);
    private @Nullable StorageContext context;
    private @Nullable StorageService service;
    private @Nullable CoordinatorBackups backups;
    private DiskUsage diskUsage = DiskUsage.UNKNOWN;
    private String storeFailure = "";
    /** The last one that a leader has named, or 0. */
    private long leaderHistoryId;

    private boolean hasHeardLeader;
    private boolean isDirectoryFromEarlierRelease;
    /** Whether that directory had jobs when it was last opened. */
    private boolean hasJobsOfEarlierRelease;

    private int corruptionCount;
    private boolean isStopped;
    private ObjectStoreAccess objectStore = ObjectStoreAccess.NONE;
    private Consumer<String> refusalHandler = LOGGER::error;

    public StorageNode(
            Environment environment,
            List<NodeEndpoint> coordinators,
            String zone,
            StorageSettings settings,
            Disk disk,
            StoreProvider storeProvider,
            MeterRegistry meters) {
        this.environment = environment;
        this.coordinators = coordinators;
        this.reports = new ReportSender(environment, coordinators);
        this.zone = zone;
        this.settings = settings;
        this.disk = disk;
        this.storeProvider = storeProvider;
        this.metrics = new StorageMetrics(meters);

        this.incarnation = environment.createRandom().nextLong();
    }

    /** Sets the transport's handler, and starts to open the store and replay the logs. */
    public void start() {
        coordinators.forEach(environment.getTransport()::registerEndpoint);
        environment.getTransport().setHandler(this);
        openDisk();
        sendPeriodicReport();
    }

    /** Returns why the node cannot acknowledge segments of all its shards, or null if it can. */
    public @Nullable String findUnreadyReason() {
        if (service == null) {
            return storeFailure.isEmpty() ? "The node is opening its store and logs" : storeFailure;
        }
        if (leaderHistoryId != 0 && !isHistoryConfirmed()) {
            return "The node's data is from before the cluster was started again on empty directories";
        } else if (!service.hasDirective()) {
            return "No leading coordinator has named the shards of this node";
        } else if (!reports.hasRecentDirective()) {
            return "The node hears no leading coordinator, so its shards may be stale";
        }
        boolean isCurrent = service.createJobReports().stream()
                .allMatch(job -> job.placementVersion() > 0 && job.laggingShards().length == 0);
        return isCurrent ? null : "Some shards have not caught up";
    }

    /** {@code handler} gets the reason when the node has stopped, because another process has its name. */
    public void setRefusalHandler(Consumer<String> handler) {
        refusalHandler = handler;
    }

    /** Declares that a release before 0.3.0 has created the directory. Must precede {@link #start}. */
    public void markDataFromEarlierRelease() {
        isDirectoryFromEarlierRelease = true;
    }

    /** Must precede {@link #start}. */
    public void setObjectStore(ObjectStoreAccess newObjectStore) {
        objectStore = newObjectStore;
    }

    /** Returns a future that completes, on another loop, when the store is closed. */
    public CompletableFuture<Boolean> stop() {
        isStopped = true;
        closeDisk();
        return contextClosed;
    }

    @Override
    public void handleMessage(String senderName, Message message) {
        if (message instanceof StorageDirective directive) {
            reports.recordDirective(senderName);
            recordLeaderHistory(directive.historyId());
        } else if (message instanceof BackupMessage.HistoryNotice notice) {
            recordLeaderHistory(notice.historyId());
        } else if (message instanceof BackupMessage.Backup backup
                && backup.position().jobId() == 0) {
            leaderHistoryId = backup.position().revision();
        }
        if (message instanceof StorageMessage request) {
            boolean isHandled =
                    service != null && isHistoryConfirmed() && service.tryHandleRequest(senderName, request);
            StorageMessage refusal = isHandled ? null : Refusals.refuseIfRequest(request, Status.UNAVAILABLE);
            if (refusal != null) {
                environment.getTransport().sendMessage(senderName, refusal);
            }
        } else if (message instanceof LookupRequest request) {
            if (service == null
                    || !isHistoryConfirmed()
                    || request.historyId() != leaderHistoryId
                    || !service.tryHandleLookup(senderName, request)) {
                environment.getTransport().sendMessage(senderName, request.createRefusal(KeyStatus.UNAVAILABLE));
            }
        } else if (message instanceof RegistrationRefusal refusal
                && refusal.incarnation() == incarnation
                && !isStopped) {
            var unused = stop();
            refusalHandler.accept("The coordinators refused this storage node: " + refusal.reason());
        } else if (!isHistoryConfirmed() && !message.equals(CLUSTER_BACKUP_REQUEST)) {
            LOGGER.trace("Ignoring a message from '{}': it may concern another cluster history", senderName);
        } else if (message instanceof LookupMessage.JobNotice notice) {
            notices.recordNotice(notice);
        } else if (message instanceof LookupMessage.NoticeRequest request) {
            notices.findResponse(request)
                    .ifPresent(response -> environment.getTransport().sendMessage(senderName, response));
        } else if (service != null && message instanceof RepairMessage repair) {
            service.handleRepairMessage(senderName, repair);
        } else if (service != null && message instanceof SealMessage seal) {
            service.handleSealMessage(senderName, seal);
        } else if (service != null && message instanceof ReplicaReport report) {
            service.handleReplicaReport(senderName, report);
        } else if (service != null && message instanceof EditMessage edit) {
            service.handleEditMessage(senderName, edit);
            if (backups != null && edit instanceof EditMessage.JobDeletion deletion) {
                backups.deleteBackup(deletion.jobId());
                notices.deleteNotice(deletion.jobId());
            }
        } else if (backups != null && message instanceof BackupMessage backup) {
            backups.handleMessage(senderName, backup);
        } else if (service != null && message instanceof ScrubMessage scrub) {
            service.handleScrubMessage(senderName, scrub);
        } else if (service != null && message instanceof RunMessage runMessage) {
            service.handleRunMessage(senderName, runMessage);
        } else if (service != null
                && ((message instanceof StorageDirective directive && service.handleDirective(senderName, directive))
                        || (message instanceof PlacementUpdate update && service.handlePlacement(update)))) {
            sendReport();
        }
    }

    private void recordLeaderHistory(long historyId) {
        hasHeardLeader = true;
        leaderHistoryId = historyId == 0 ? leaderHistoryId : historyId;
    }

    /** Job ids repeat in each history, so data of an earlier one would pass for that of today's jobs. */
    private boolean isHistoryConfirmed() {
        if (hasDataWithoutHistory()) {
            return hasHeardLeader && !HistoryIds.excludesEarlierReleases(leaderHistoryId);
        }
        long historyId = backups == null ? 0 : backups.getHistoryId();
        return historyId == 0 || historyId == leaderHistoryId;
    }

    private boolean hasDataWithoutHistory() {
        return hasJobsOfEarlierRelease && backups != null && backups.getHistoryId() == 0;
    }

    private List<BackupMessage.BackupPosition> listBackupPositions() {
        List<BackupMessage.BackupPosition> positions =
                new ArrayList<>(backups == null ? List.of() : backups.listPositions());
        if (hasDataWithoutHistory()) {
            positions.add(HistoryIds.EARLIER_RELEASE);
        }
        return positions;
    }

    @Override
    public void handleDisconnect(String nodeName) {
        if (service != null) {
            service.handleDisconnect(nodeName);
        }
    }

    @Override
    public void handleSessionReset(String nodeName, TrafficClass trafficClass) {
        if (trafficClass == TrafficClass.BULK) {
            handleDisconnect(nodeName);
        }
    }

    private void openDisk() {
        if (isStopped) {
            return;
        }
        boolean quarantinesStore = corruptionCount >= CORRUPTION_COUNT_BEFORE_QUARANTINE;
        if (quarantinesStore) {
            corruptionCount = 0;
        }
        metrics.stagedMemoryBytes.set(0);
        StorageContext newContext = new StorageContext(environment, settings, metrics, disk, this::handleStoreFailure);
        context = newContext;
        newContext.setObjectStore(objectStore);
        if (!storeFailure.isEmpty()) {
            newContext.recordEarlierStoreFailure();
        }
        newContext.computeResult(
                newContext.getLogLoop(), () -> recoverDisk(newContext, quarantinesStore), recovered -> {
                    List<JobReplica> jobs = recovered.jobs();
                    backups = recovered.backups();
                    hasJobsOfEarlierRelease = isDirectoryFromEarlierRelease && !jobs.isEmpty();
                    measureDiskUsage(newContext);
                    LOGGER.info("Opened the store and the logs of {} jobs", jobs.size());
                    storeFailure = "";
                    corruptionCount = 0;
                    diskUsage = recovered.usage();
                    service = new StorageService(newContext, coordinators, jobs, () -> diskUsage);
                    sendReport();
                });
    }

    private void measureDiskUsage(StorageContext openContext) {
        Supplier<DiskUsage> task = () -> {
            // Otherwise a failed flush would go unnoticed until the next segment, which a stalled job never commits.
            openContext.getStore().checkRunning();
            return storeProvider.measureDiskUsage();
        };
        openContext.computeResult(openContext.getCopyLoop(), task, usage -> {
            diskUsage = usage;
            openContext.schedule(DISK_USAGE_INTERVAL_NANOS, () -> measureDiskUsage(openContext));
        });
    }

    /** Runs on the log loop. */
    private RecoveredDisk recoverDisk(StorageContext newContext, boolean quarantinesStore) {
        try {
            if (quarantinesStore) {
                storeProvider.quarantineStore();
            }
            newContext.openStore(storeProvider);
            return new RecoveredDisk(
                    JobRecovery.recoverJobs(newContext),
                    new CoordinatorBackups(newContext),
                    storeProvider.measureDiskUsage());
        } catch (IOException exception) {
            throw new UncheckedIOException("Cannot open the data directory: " + exception, exception);
        }
    }

    private void handleStoreFailure(RuntimeException exception) {
        String failure = String.valueOf(exception.getMessage());
        if (!failure.equals(storeFailure)) {
            LOGGER.error("The disk failed; the node refuses all requests until it has reopened it", exception);
        }
        storeFailure = failure;
        if (exception instanceof StoreException storeException && storeException.isCorruption()) {
            metrics.corruptions.increment();
            corruptionCount += service == null ? 1 : 0;
        }
        closeDisk();
        var unused = contextClosed.thenRun(
                () -> environment.getMainLoop().schedule(settings.diskRetryNanos(), this::openDisk));
        sendReport();
    }

    private void closeDisk() {
        if (context != null) {
            CompletableFuture<Boolean> closed = new CompletableFuture<>();
            contextClosed = closed;
            context.close(() -> closed.complete(true));
        }
        context = null;
        service = null;
        backups = null;
    }

    private void sendPeriodicReport() {
        if (!isStopped) {
            sendReport();
            environment.getMainLoop().schedule(settings.reportIntervalNanos(), this::sendPeriodicReport);
        }
    }

    private String describeWriteFailure(StorageService openService) {
        String logFailure = openService.getLogFailure();
        return logFailure.isEmpty() && backups != null ? backups.getFailure() : logFailure;
    }

    /** The first report waits for recovery, so that it does not describe an empty disk. */
    private void sendReport() {
        if (service == null && storeFailure.isEmpty()) {
            return;
        }
        List<StorageJobReport> jobs = service == null ? List.of() : service.createJobReports();
        metrics.laggingShards.set(
                jobs.stream().mapToLong(job -> job.laggingShards().length).sum());
        StorageReport report = new StorageReport(
                environment.getEndpoint(),
                zone,
                incarnation,
                jobs,
                (long) metrics.repairedBytes.count(),
                service == null ? storeFailure : describeWriteFailure(service),
                service == null ? ScrubReport.EMPTY : service.getScrubber().createReport(),
                listBackupPositions(),
                diskUsage,
                storeProvider.getMaxShardCount());
        reports.sendReport(report);
    }
}
