package io.keylane.coordinator;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.DiskUsage;
import io.keylane.protocol.message.BackupMessage;
import io.keylane.protocol.message.ControlMessage.PlacementUpdate;
import io.keylane.protocol.message.ControlMessage.ScrubReport;
import io.keylane.protocol.message.ControlMessage.StorageDirective;
import io.keylane.protocol.message.ControlMessage.StorageJobDirective;
import io.keylane.protocol.message.ControlMessage.StorageJobReport;
import io.keylane.protocol.message.ControlMessage.StorageReport;
import io.keylane.protocol.message.EditMessage.PurgeRequest;
import io.keylane.protocol.message.EditMessage.PurgeResponse;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.runtime.Environment;
import io.keylane.protocol.runtime.MessageHandler;
import io.keylane.protocol.runtime.ReportSender;
import io.keylane.protocol.testing.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Speaks the storage node's side of the control protocol. */
final class ScriptedStorageNode implements MessageHandler {
    private static final long REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    final Map<Integer, StorageJobDirective> directives = new TreeMap<>();
    int[] laggingShards = {};
    String diskFailure = "";
    int maxShardCount;
    String zone = "";
    boolean reportsBackups;
    String purgeWaitReason = "";
    final List<PurgeRequest> purgeRequests = new ArrayList<>();
    private final Map<Integer, BackupMessage.BackupPosition> backups = new TreeMap<>();

    private final Environment environment;
    private final ReportSender reports;
    private final Map<Integer, Integer> placementVersions = new TreeMap<>();

    ScriptedStorageNode(Environment environment, List<String> coordinatorNames) {
        this.environment = environment;
        this.reports = new ReportSender(
                environment,
                coordinatorNames.stream().map(SimulatedNode::createEndpoint).toList());
        environment.getTransport().setHandler(this);
        environment.getMainLoop().execute(this::sendReports);
    }

    @Override
    public void handleMessage(String senderName, Message message) {
        if (message instanceof BackupMessage.Backup backup) {
            environment.getTransport().sendMessage(senderName, new BackupMessage.BackupAck(backup.position()));
        } else if (message instanceof BackupMessage.BackupEntry entry) {
            environment.getTransport().sendMessage(senderName, new BackupMessage.BackupAck(entry.position()));
        }
        if (message instanceof PurgeRequest request) {
            purgeRequests.add(request);
            environment
                    .getTransport()
                    .sendMessage(senderName, new PurgeResponse(request.purgeId(), purgeWaitReason, false));
        } else if (message instanceof PlacementUpdate update) {
            placementVersions.merge(update.jobId(), update.placement().version(), Math::max);
        } else if (reportsBackups && message instanceof BackupMessage.Backup backup) {
            backups.put(backup.position().jobId(), backup.position());
        } else if (reportsBackups && message instanceof BackupMessage.BackupEntry entry) {
            backups.put(entry.position().jobId(), entry.position());
        } else if (message instanceof StorageDirective directive) {
            reports.recordDirective(senderName);
            directive
                    .jobs()
                    .forEach(job -> directives.merge(
                            job.jobId(),
                            job,
                            (known, received) -> known.attempt() > received.attempt()
                                            || known.completed().isAfter(received.completed())
                                    ? known
                                    : received));
        }
    }

    /** Reports placement version 0 from now on, as a restarted node does. */
    void forgetPlacements() {
        placementVersions.replaceAll((jobId, version) -> 0);
    }

    private void sendReports() {
        List<StorageJobReport> jobs = new ArrayList<>();
        placementVersions.forEach((jobId, version) -> {
            StorageJobDirective job = directives.get(jobId);
            jobs.add(new StorageJobReport(
                    jobId,
                    version,
                    job == null ? 0 : job.attempt(),
                    job == null ? CheckpointId.INITIAL : job.completed(),
                    laggingShards,
                    new int[0],
                    List.of(),
                    null,
                    false));
        });
        StorageReport report = new StorageReport(
                environment.getEndpoint(),
                zone,
                1,
                jobs,
                0,
                diskFailure,
                ScrubReport.EMPTY,
                List.copyOf(backups.values()),
                DiskUsage.UNKNOWN,
                maxShardCount);
        reports.sendReport(report);
        environment.getMainLoop().schedule(REPORT_INTERVAL_NANOS, this::sendReports);
    }
}
