package fraudchecker.verify;

import fraudchecker.kafka.TopicOptions;
import fraudchecker.util.Json;
import fraudchecker.watch.Observation;
import fraudchecker.workload.WorkloadOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "verify", description = "Compares every output record with a sequential model of the input topic.")
public final class VerifyCommand implements Callable<Integer> {
    @Mixin
    TopicOptions topicOptions;

    @Mixin
    WorkloadOptions workloadOptions;

    @Mixin
    VerifyOptions verifyOptions;

    @Option(names = "--observation", description = "The observation.json of watch, whose records must be unchanged.")
    @Nullable
    Path observationFile;

    @Override
    public Integer call() throws Exception {
        Observation observation = observationFile == null
                ? null
                : Json.parseValue(Files.readAllBytes(observationFile), Observation.class);
        Verifier verifier = verifyOptions.createVerifier(topicOptions.getTopics(), workloadOptions.loadWorkload());
        VerifyReport report = verifier.verifyOutput(observation);
        report.messages().forEach(System.out::println);
        System.out.println(report.passed() ? "PASS" : "FAIL");
        Json.printLine(report);
        return report.passed() ? 0 : 1;
    }
}
