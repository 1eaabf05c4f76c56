package io.keylane.cli.command;

import io.keylane.engine.keyed.RecordLocation;
import io.keylane.transfer.edit.LoggedEffects;
import io.keylane.transfer.edit.RecordSkipper;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "skip", description = "Makes the job skip one source record, and resumes it if it has failed.")
public final class SkipCommand implements Callable<Integer> {
    @Mixin
    ClusterTarget target;

    @Parameters(index = "0", paramLabel = "SOURCE", description = "The name of a source of the job.")
    String source = "";

    @Parameters(index = "1", paramLabel = "PARTITION", description = "As status shows it for the failure.")
    int partition;

    @Parameters(index = "2", paramLabel = "OFFSET", description = "For a file, the line number.")
    long offset;

    @Option(
            names = "--keep-committed-effects",
            description = "If an elastic checkpoint has committed some effects of the record, skips only the others.")
    boolean keepsCommittedEffects;

    @Override
    public Integer call() throws IOException {
        target.runOperation(client -> {
            RecordSkipper.Result result = RecordSkipper.skipRecord(
                    client, new RecordLocation(source, partition, offset), keepsCommittedEffects);
            System.out.printf("The job skips %s.%n", result.record().describeLocation());
            LoggedEffects effects = result.effects();
            if (effects != null && effects.mayHaveCommittedEffect()) {
                System.out.printf("Its committed effects stay: %s.%n", effects.describeCommittedEffects());
            }
        });
        return 0;
    }
}
