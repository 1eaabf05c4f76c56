package io.keylane.chaos.probe;

import io.keylane.api.DataStream;
import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.function.DeadLetter;
import io.keylane.api.function.SideOutput;
import io.keylane.api.serialization.Serializers;
import io.keylane.examples.fraud.FraudJob;
import io.keylane.examples.fraud.FraudOptions;
import io.keylane.kafka.KafkaCluster;
import io.keylane.kafka.KafkaSink;
import io.keylane.kafka.KafkaSource;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** The fraud job, with a second source whose {@link Probe}s share its tasks and checkpoints. */
public final class ProbedFraudJob implements Job {
    public static final String NAME = "probed-fraud";
    public static final String SOURCE = "probes";
    public static final String PROGRESS_TOPIC = "fraud-progress";

    static final String RESULT_TOPIC = "probe-results";
    static final String DEAD_LETTER_KEY = "dead-letter";

    private static final SideOutput<DeadLetter> DEAD_LETTERS = new SideOutput<>("dead-letters");

    private final FraudJob fraudJob = new FraudJob();

    @Override
    public String getName() {
        return NAME;
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        fraudJob.defineGraph(graph, arguments);
        FraudOptions options = FraudOptions.parseArguments(arguments);
        KafkaCluster kafka = options.createKafkaCluster();
        KafkaSink<ProbeFunction.Result> sink =
                KafkaSink.create(kafka, options.getTopicPrefix() + RESULT_TOPIC, (result, writer) -> {
                    writer.writeKey(result.key());
                    writer.writeValue(result.text().getBytes(StandardCharsets.UTF_8));
                });
        DataStream<Probe> probes = graph.readFrom(
                        SOURCE,
                        KafkaSource.builder(kafka, options.getTopicPrefix() + SOURCE)
                                .build()
                                .decodeRecords(Probe::decodeRecord))
                .withDeadLetters(DEAD_LETTERS, IllegalArgumentException.class::isInstance);
        probes.getSideOutput(DEAD_LETTERS)
                .map(letter -> new ProbeFunction.Result(DEAD_LETTER_KEY, Long.toString(letter.offset())))
                .writeTo(sink);
        probes.keyBy(Probe::key, Serializers.STRING, Serializers.forRecord(Probe.class))
                .process("probe", new ProbeFunction())
                .writeTo(sink);
    }

    @Override
    public List<String> selectSharedArguments(List<String> arguments) {
        return fraudJob.selectSharedArguments(arguments);
    }
}
