package fraudchecker.produce;

import fraudchecker.kafka.TopicAdmin;
import fraudchecker.kafka.TopicOptions;
import fraudchecker.util.Json;
import fraudchecker.workload.Workload;
import fraudchecker.workload.WorkloadOptions;
import java.io.FileInputStream;
import java.io.InputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "produce", description = "Creates the topics and writes the input events.")
public final class ProduceCommand implements Callable<Integer> {
    @Mixin
    TopicOptions topicOptions;

    @Mixin
    WorkloadOptions workloadOptions;

    @Option(names = "--phase", defaultValue = "all", description = "preload, measured or all.")
    Phase phase;

    @Option(names = "--rate", defaultValue = "0", description = "Events per second, open loop. 0 is unlimited.")
    long rate;

    @Option(names = "--input", description = "Replays KEY<TAB>VALUE lines from this file, or from stdin for -.")
    @Nullable
    String inputFile;

    @Option(
            names = "--producer-set",
            description = "NAME=VALUE overrides a property of the generated events' producers.")
    Map<String, String> producerProperties = new HashMap<>();

    @Option(names = "--topics-only", description = "Creates the topics and writes nothing.")
    boolean topicsOnly;

    @Override
    public Integer call() throws Exception {
        Workload workload = workloadOptions.loadWorkload();
        if (topicsOnly) {
            try (TopicAdmin admin = new TopicAdmin(topicOptions.getTopics())) {
                admin.createTopics(workload.partitionCount());
            }
            Json.printLine(Map.of("topics", topicOptions.getTopics().getJobTopics()));
            return 0;
        }
        if (inputFile == null) {
            Json.printLine(new PhaseProducer(topicOptions.getTopics(), workload, phase, rate)
                    .setProducerProperties(producerProperties)
                    .producePhase());
            return 0;
        }
        try (InputStream input = inputFile.equals("-") ? System.in : new FileInputStream(inputFile)) {
            Json.printLine(LineReplayer.replayLines(topicOptions.getTopics(), workload, input, rate));
        }
        return 0;
    }
}
