package fraudchecker.verify;

import fraudchecker.kafka.Topics;
import fraudchecker.model.KeySample;
import fraudchecker.workload.Workload;
import java.time.Duration;
import picocli.CommandLine.Option;

public final class VerifyOptions {
    @Option(names = "--timeout", defaultValue = "120", description = "Seconds to wait for the output to be complete.")
    long timeoutSeconds;

    @Option(names = "--settle", defaultValue = "3", description = "Seconds to wait afterwards for trailing duplicates.")
    long settleSeconds;

    @Option(
            names = "--sample",
            paramLabel = "SHARE",
            defaultValue = "1",
            description = "Compares every record of this share of the keys, and totals for the others.")
    double sampleShare;

    public Verifier createVerifier(Topics topics, Workload workload) {
        return new Verifier(
                topics,
                workload.job(),
                new KeySample(sampleShare, workload.seed()),
                Duration.ofSeconds(timeoutSeconds),
                Duration.ofSeconds(settleSeconds));
    }
}
