package io.keylane.cli.command;

import io.keylane.transfer.edit.RecordSkipper;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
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

    @Override
    public Integer call() throws IOException {
        target.runOperation(client -> {
            RecordSkipper.Result result = RecordSkipper.skipRecord(client, source, partition, offset);
            System.out.printf("The job skips %s.%n", result.record().describeLocation());
            if (result.isLogged()) {
                System.out.println(
                        "A checkpoint has logged it. If it has also gone to another key or directly to a sink, that effect may be committed.");
            }
        });
        return 0;
    }
}
