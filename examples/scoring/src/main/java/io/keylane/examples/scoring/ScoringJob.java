package io.keylane.examples.scoring;

import io.keylane.api.DataStream;
import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.broadcast.BroadcastSource;
import io.keylane.api.function.DeadLetter;
import io.keylane.api.function.SideOutput;
import io.keylane.api.serialization.Serializers;
import io.keylane.files.JsonLinesSink;
import io.keylane.files.JsonLinesSource;
import io.keylane.json.JsonFormat;
import io.keylane.kafka.KafkaBroadcastSource;
import io.keylane.kafka.KafkaCluster;
import io.keylane.kafka.KafkaSink;
import io.keylane.kafka.KafkaSource;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Decides on each payment, and writes the decision to a topic and to an archive. Invalid payments go only to the archive. */
public final class ScoringJob implements Job {
    static final JsonFormat<Payment> PAYMENT_FORMAT = JsonFormat.forClass(Payment.class);
    static final JsonFormat<Decision> DECISION_FORMAT = JsonFormat.forClass(Decision.class);

    private static final SideOutput<DeadLetter> INVALID_PAYMENTS = new SideOutput<>("invalid-payments");
    private static final long ARCHIVE_FILE_BYTES = 16 << 20;
    private static final Duration ARCHIVE_DELAY = Duration.ofSeconds(5);

    /** The position of a payment that cannot be decoded, or whose time has no rules. */
    public record Rejection(int partition, long offset, String reason) {}

    @Override
    public String getName() {
        return "scoring";
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        if (arguments.size() != 4) {
            throw new IllegalArgumentException(
                    "Expected the arguments BOOTSTRAP_SERVERS MODEL_URL BLOCKLIST_FILE ARCHIVE_DIRECTORY, but got "
                            + arguments.size());
        }
        KafkaCluster kafka = KafkaCluster.builder(arguments.get(0)).build();
        Path archive = Path.of(arguments.get(3));
        var rules = graph.broadcast(
                "rules",
                KafkaBroadcastSource.create(kafka, "rules", Serializers.STRING, JsonFormat.forClass(Rule.class)));
        var blocklist = graph.broadcast(
                "blocklist",
                BroadcastSource.fromBounded(
                        JsonLinesSource.create(Path.of(arguments.get(2)), JsonFormat.forClass(BlockedCard.class)),
                        BlockedCard::cardId));

        DataStream<Payment> payments = graph.readFrom(
                        "payments",
                        KafkaSource.builder(kafka, "payments").build().decodeValues(PAYMENT_FORMAT))
                .withDeadLetters(INVALID_PAYMENTS);
        DataStream<Decision> decisions = payments.keyBy(
                        Payment::cardId, Serializers.STRING, Serializers.forStrictRecord(Payment.class))
                .withDeadLetters(INVALID_PAYMENTS)
                .process("card", new ScoringFunction(rules, blocklist, URI.create(arguments.get(1))));

        decisions.writeTo(KafkaSink.create(kafka, "decisions", (decision, writer) -> {
            writer.writeKey(decision.payment().cardId());
            writer.writeValue(DECISION_FORMAT.toBytes(decision));
            writer.setTimestamp(decision.payment().time().toEpochMilli());
        }));
        decisions.writeTo(JsonLinesSink.create(archive, "decisions", DECISION_FORMAT)
                .withRolling(ARCHIVE_FILE_BYTES, ARCHIVE_DELAY));
        payments.getSideOutput(INVALID_PAYMENTS)
                .union(decisions.getSideOutput(INVALID_PAYMENTS))
                .map(letter -> new Rejection(
                        letter.partition(),
                        letter.offset(),
                        String.valueOf(letter.exception().getMessage())))
                .writeTo(JsonLinesSink.create(archive, "rejections", JsonFormat.forClass(Rejection.class))
                        .withRolling(ARCHIVE_FILE_BYTES, ARCHIVE_DELAY));
    }
}
