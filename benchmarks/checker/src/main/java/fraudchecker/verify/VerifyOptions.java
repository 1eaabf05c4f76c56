package fraudchecker.verify;

import fraudchecker.kafka.Topics;
import fraudchecker.model.JobParameters;
import java.time.Duration;
import picocli.CommandLine.Option;

public final class VerifyOptions {
    @Option(names = "--timeout", defaultValue = "120", description = "Seconds to wait for the output to be complete.")
    long timeoutSeconds;

    @Option(names = "--settle", defaultValue = "3", description = "Seconds to wait afterwards for trailing duplicates.")
    long settleSeconds;

    public Verifier createVerifier(Topics topics, JobParameters parameters) {
        return new Verifier(topics, parameters, Duration.ofSeconds(timeoutSeconds), Duration.ofSeconds(settleSeconds));
    }
}
