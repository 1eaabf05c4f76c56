package io.keylane.cli.command;

import io.keylane.coordinator.admin.CheckpointSummary;
import io.keylane.coordinator.admin.CheckpointsResponse;
import java.io.IOException;
import java.time.Instant;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "checkpoints", description = "Lists recent checkpoints, oldest first.")
public final class CheckpointsCommand implements Callable<Integer> {
    private static final String ROW_FORMAT = "%-12s %-10s %-25s %11s  %s%n";

    @Mixin
    ClusterTarget target;

    @Mixin
    JsonOption output;

    @Option(names = "--limit", paramLabel = "COUNT", description = "Default: ${DEFAULT-VALUE}.")
    int limit = 100;

    @Option(
            names = "--after",
            paramLabel = "IDENTIFIER",
            description = "Lists the checkpoints that follow this one, instead of the newest.")
    @Nullable
    String afterIdentifier;

    @Override
    public Integer call() throws IOException {
        output.printValue(target.createClient().getCheckpoints(limit, afterIdentifier), CheckpointsCommand::printTable);
        return 0;
    }

    private static void printTable(CheckpointsResponse response) {
        System.out.printf(ROW_FORMAT, "IDENTIFIER", "OUTCOME", "TRIGGERED", "DURATION_MS", "SOURCE OFFSETS OR REASON");
        for (CheckpointSummary checkpoint : response.checkpoints()) {
            String offsets = checkpoint.sourceOffsets().stream()
                    .map(offset -> "%s/%d:%d".formatted(offset.source(), offset.partition(), offset.offset()))
                    .collect(Collectors.joining(" "));
            System.out.printf(
                    ROW_FORMAT,
                    checkpoint.identifier(),
                    checkpoint.outcome(),
                    Instant.ofEpochMilli(checkpoint.triggerEpochMillis()),
                    checkpoint.durationMillis(),
                    offsets + checkpoint.declineReason());
        }
    }
}
