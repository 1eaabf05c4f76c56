package io.keylane.cli.command;

import io.keylane.admin.ClusterClient;
import io.keylane.admin.ClusterUnavailableException;
import io.keylane.admin.Polling;
import io.keylane.api.JobGraph;
import io.keylane.kafka.KafkaTopics;
import io.keylane.node.StartupException;
import io.keylane.node.config.SettingParsers;
import io.keylane.storage.object.ObjectStoreException;
import io.keylane.transfer.savepoint.NodeVerifier;
import io.keylane.transfer.savepoint.PortableOffsets;
import io.keylane.transfer.savepoint.RegisteredSavepoints;
import io.keylane.transfer.savepoint.SavepointAddress;
import io.keylane.transfer.savepoint.SavepointManifest;
import io.keylane.transfer.savepoint.SavepointSeries;
import io.keylane.transfer.savepoint.SavepointStorage;
import io.keylane.transfer.savepoint.SavepointWriter;
import io.keylane.transfer.state.PinnedScan;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "schedule",
        description = "Takes incremental savepoints at an interval and deletes the old ones, until it is interrupted.")
final class ScheduleCommand implements Callable<Integer> {
    private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(1);

    static final class IntervalConverter implements CommandLine.ITypeConverter<Duration> {
        @Override
        public Duration convert(String text) {
            try {
                return SettingParsers.createDurationParser("1s", "8760h").apply(text);
            } catch (IllegalArgumentException exception) {
                throw new CommandLine.TypeConversionException(exception.getMessage());
            }
        }
    }

    @Mixin
    ClusterTarget target;

    @Mixin
    SavepointAccessOption accessOption;

    @Mixin
    PortableOption portableOption;

    @Option(
            names = "--interval",
            paramLabel = "DURATION",
            converter = IntervalConverter.class,
            description = "Such as 30m or 6h. Without it, the command takes one savepoint and exits, as for cron.")
    @Nullable
    Duration interval;

    @Option(
            names = "--keep",
            required = true,
            paramLabel = "COUNT",
            description = "The number of valid savepoints to keep.")
    int keptCount;

    @Parameters(
            paramLabel = "PARENT",
            description = "The directory or s3://BUCKET/PREFIX that contains the savepoints.")
    SavepointAddress parentAddress;

    /** Null without {@code --portable}, and after a failure, whose cause may be an upgrade of the job. */
    private @Nullable JobGraph graph;

    /** A failure of the first round ends the command, because its likely cause is a wrong argument. */
    @Override
    public Integer call() throws IOException {
        if (keptCount < 1) {
            throw new StartupException("--keep=%d must be at least 1".formatted(keptCount));
        }
        SavepointStorage parent = parentAddress.openStorage(accessOption.createAccess(target.loadConfiguration()));
        graph = portableOption.loadJob(target);
        target.selectJob();
        long startNanos = System.nanoTime();
        target.runOperation(client -> runRound(client, parent));
        for (Duration delay = interval; interval != null && delay != null; ) {
            Polling.sleepFor(Duration.ofNanos(Math.max(0, startNanos + delay.toNanos() - System.nanoTime())));
            startNanos = System.nanoTime();
            try {
                if (graph == null) {
                    KafkaTopics.clearCache();
                    graph = portableOption.loadJob(target);
                }
                target.runOperation(client -> runRound(client, parent));
                delay = interval;
            } catch (IOException | UncheckedIOException | StartupException | ClusterUnavailableException exception) {
                graph = null;
                delay = Collections.min(List.of(interval, MAX_RETRY_DELAY));
                System.err.printf(
                        "The savepoint has failed, and is repeated within %d s: %s%n",
                        delay.toSeconds(), ObjectStoreException.describeFailure(exception));
            }
        }
        return 0;
    }

    private void runRound(ClusterClient client, SavepointStorage parent) throws IOException {
        var series = new SavepointSeries(
                parent, PinnedScan.describeCheckpoint(client).jobInstanceId());
        SavepointSeries.Round round = series.planRound(Instant.now());
        SavepointWriter writer = SavepointWriter.createForRound(client, round);
        SavepointManifest manifest = writer.writeSavepoint(graph);
        System.out.printf(
                "Saved checkpoint %s as %s, and copied %d bytes.%n",
                manifest.checkpoint(), round.storage(), writer.getCopiedBytes());
        List<String> failures =
                new ArrayList<>(graph == null ? List.of() : PortableOffsets.listRestoreFailures(graph, manifest));
        try (NodeVerifier verifier = writer.openVerifier()) {
            failures.addAll(series.deleteExpired(round, keptCount, verifier, expired -> {
                new RegisteredSavepoints(client, manifest.job()).deleteSavepoint(expired);
                System.out.printf("Deleted %s.%n", expired);
            }));
        }
        if (interval == null && !failures.isEmpty()) {
            throw new StartupException(String.join(System.lineSeparator(), failures));
        }
        // An early repetition of a round that has its savepoint would shorten the history.
        failures.forEach(System.err::println);
    }
}
