package io.keylane.cli.command;

import io.keylane.admin.ClusterClient;
import io.keylane.coordinator.admin.CheckpointSummary;
import io.keylane.coordinator.admin.ErasureStatus;
import io.keylane.coordinator.admin.Incident;
import io.keylane.coordinator.admin.KeyStatus;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.coordinator.admin.StatusResponse.StorageNodeStatus;
import io.keylane.coordinator.admin.WorkerLatency;
import io.keylane.protocol.Failure;
import io.keylane.protocol.message.ControlMessage.ScrubReport;
import java.io.IOException;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Shows the condition of the job and its nodes.")
public final class StatusCommand implements Callable<Integer> {
    private static final int MAX_INCIDENT_COUNT = 5;

    @Mixin
    ClusterTarget target;

    @Mixin
    JsonOption output;

    @Option(names = "--show-keys", description = "Shows hot and slow keys unmasked.")
    boolean showsKeys;

    @Override
    public Integer call() throws IOException {
        ClusterClient client = target.createClient();
        output.printValue(showsKeys ? client.getStatusWithKeys() : client.getStatus(), StatusCommand::printStatus);
        return 0;
    }

    private static void printStatus(StatusResponse status) {
        printField("Job", "%s, %s, attempt %d".formatted(status.job(), status.jobState(), status.attempt()));
        printField("Diagnosis", status.diagnosis());
        status.findings().stream()
                .filter(finding -> !status.diagnosis().contains(finding.description()))
                .forEach(finding -> printField("", finding.formatLine()));
        if (status.outputAgeMillis() != null) {
            printField("Output age", formatDuration(status.outputAgeMillis()));
        }
        printSlowestWorker(status);
        printField("Leader", status.leader());
        CheckpointSummary checkpoint = status.lastCheckpoint();
        if (checkpoint != null) {
            printField("Checkpoint", "%s, took %d ms".formatted(checkpoint.identifier(), checkpoint.durationMillis()));
        }
        printField(
                "Shards",
                "%d, %s under-replicated, %d moving"
                        .formatted(
                                status.keyGroupCount(),
                                status.hasUnknownReplicas() ? "n/a" : status.underReplicatedShardCount(),
                                status.movingShardCount()));
        printField(
                "Scrub",
                formatScrub(status.storageNodes().stream()
                        .filter(node -> node.shardCount() > 0)
                        .map(StorageNodeStatus::scrub)
                        .toList()));
        printErasures(status.erasures());
        Failure failure = status.failure();
        if (failure != null) {
            printField("Failure", failure.message());
            printField("  operator", failure.operator());
            if (failure.partition() >= 0) {
                printField("  record", "partition %d, offset %d".formatted(failure.partition(), failure.offset()));
                printField("  to skip", failure.formatSkipCommand());
            }
        }
        status.skippedRecords()
                .forEach(record -> printField(
                        "Skipped", record.describeLocation() + ", at " + Instant.ofEpochMilli(record.epochMillis())));
        status.recordCounts().forEach(count -> printField("Counted", count.describeCount()));
        for (KeyStatus key : status.keys()) {
            printField(
                    key.isSlow() ? "Slow key" : "Hot key",
                    "%s in %s, key group %d, %d records/s, %d queued, task %d on %s"
                            .formatted(
                                    key.key(),
                                    key.operator(),
                                    key.keyGroup(),
                                    key.recordsPerSecond(),
                                    key.queueLength(),
                                    key.task(),
                                    key.worker()));
        }
        for (var task : status.busiestTasks()) {
            printField(
                    "Busy task",
                    "%d on %s, %d records/s, thread %d%% busy"
                            .formatted(
                                    task.task(),
                                    task.worker(),
                                    task.recordsPerSecond(),
                                    Math.round(100 * task.busyFraction())));
        }
        if (status.incidents().size() > MAX_INCIDENT_COUNT) {
            printField(
                    "Incident",
                    "%d earlier ones are listed only with --json"
                            .formatted(status.incidents().size() - MAX_INCIDENT_COUNT));
        }
        status.incidents().stream()
                .sorted(Comparator.comparingLong(Incident::epochMillis))
                .skip(Math.max(0, status.incidents().size() - MAX_INCIDENT_COUNT))
                .forEach(incident -> printField("Incident", formatIncident(incident)));
        printNodes(status);
    }

    private static void printSlowestWorker(StatusResponse status) {
        listLatencies(status).stream()
                .findFirst()
                .ifPresent(latency -> printField(
                        "Slowest worker",
                        "%s, %d ms from read to output, %d of them in %s"
                                .formatted(
                                        latency.worker(),
                                        latency.totalMillis(),
                                        latency.longPhaseMillis(),
                                        latency.longPhase())));
    }

    private static String formatLatency(StatusResponse status, String workerName) {
        return listLatencies(status).stream()
                .filter(latency -> latency.worker().equals(workerName))
                .map(latency -> ", %d ms with %d until an epoch closes"
                        .formatted(latency.totalMillis(), latency.phases().closeMillis()))
                .findAny()
                .orElse("");
    }

    /** A coordinator of an earlier release sends null. */
    private static List<WorkerLatency> listLatencies(StatusResponse status) {
        return Objects.requireNonNullElse(status.workerLatencies(), List.of());
    }

    private static void printNodes(StatusResponse status) {
        for (var coordinator : status.coordinators()) {
            printField(
                    coordinator.name(),
                    formatLiveness(coordinator.isAlive(), coordinator.isUnknown()) + "  " + coordinator.failure());
        }
        for (var worker : status.workers()) {
            printField(
                    worker.name(),
                    "%s, %d tasks%s  %s"
                            .formatted(
                                    formatLiveness(worker.isAlive(), worker.isUnknown()),
                                    worker.taskCount(),
                                    formatLatency(status, worker.name()),
                                    worker.waitReason()));
        }
        for (var node : status.storageNodes()) {
            printField(
                    node.name(),
                    "%s, %d shards%s  %s"
                            .formatted(
                                    formatLiveness(node.isAlive(), node.isUnknown()),
                                    node.shardCount(),
                                    node.isAlive() ? ", %d lagging".formatted(node.laggingShardCount()) : "",
                                    node.diskFailure()));
        }
    }

    /** Prints the incomplete erasures and the newest. A coordinator of an earlier release sends null. */
    private static void printErasures(@Nullable List<ErasureStatus> erasures) {
        for (int index = 0; erasures != null && index < erasures.size(); index++) {
            ErasureStatus erasure = erasures.get(index);
            Long purgeMillis = erasure.purgeEpochMillis();
            Long completionMillis = erasure.completionEpochMillis();
            String start = "deleted %s at checkpoint %s"
                    .formatted(formatTime(erasure.startEpochMillis()), erasure.checkpoint());
            if (completionMillis == null) {
                printField(
                        "Erasure",
                        start + (purgeMillis == null ? "" : ", storage nodes purged " + formatTime(purgeMillis))
                                + ", waiting for " + erasure.waitReason());
            } else if (index == erasures.size() - 1) {
                printField("Erasure", start + ", last byte gone " + formatTime(completionMillis));
            }
        }
    }

    private static String formatTime(long epochMillis) {
        return Instant.ofEpochSecond(epochMillis / 1000).toString();
    }

    private static String formatScrub(List<ScrubReport> reports) {
        long passEndMillis =
                reports.stream().mapToLong(ScrubReport::lastPassEndMillis).min().orElse(0);
        List<String> divergentShards = reports.stream()
                .flatMap(report -> report.divergentShards().stream())
                .toList();
        return "%s, %d shards compared, %d replicas repaired%s"
                .formatted(
                        passEndMillis == 0 ? "no complete pass yet" : "last complete pass " + formatTime(passEndMillis),
                        reports.stream()
                                .mapToLong(ScrubReport::comparedShardCount)
                                .sum(),
                        reports.stream()
                                .mapToLong(ScrubReport::repairedShardCount)
                                .sum(),
                        divergentShards.isEmpty()
                                ? ""
                                : "; NO TWO REPLICAS AGREE on " + String.join(", ", divergentShards));
    }

    private static String formatIncident(Incident incident) {
        return "%s %s; %s"
                .formatted(
                        Instant.ofEpochSecond(incident.epochMillis() / 1000),
                        incident.description(),
                        incident.outputGapMillis() == Incident.UNFINISHED_GAP
                                ? "no output since"
                                : "output gap " + formatDuration(incident.outputGapMillis()));
    }

    private static String formatDuration(long millis) {
        return millis < 10_000 ? millis + " ms" : millis / 1000 + " s";
    }

    private static String formatLiveness(boolean isAlive, boolean isUnknown) {
        return isAlive ? "alive" : isUnknown ? "unknown" : "unreachable";
    }

    private static void printField(String label, String value) {
        if (!value.isEmpty()) {
            System.out.printf("%-14s %s%n", label, value.strip());
        }
    }
}
