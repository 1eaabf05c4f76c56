package io.keylane.testing;

import io.keylane.api.JobGraph;
import io.keylane.api.KeyedStream;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Seeded input of a few keys, whose rate and disorder change, and seeded failures between its parts. */
final class RandomInput {
    record Payment(int id, String card, long timeMillis, long amount) {}

    static final Serializer<Payment> SERIALIZER = Serializers.forRecord(Payment.class);

    private RandomInput() {}

    /** The ids are the indexes. No time is more than {@code maxDelayMillis} behind an earlier one. */
    static List<Payment> generatePayments(Random random, int count, int maxDelayMillis) {
        List<Payment> payments = new ArrayList<>();
        long timeMillis = random.nextLong(-5000, 5000);
        int maxStepMillis = 1;
        double delayedShare = 0;
        for (int id = 0; id < count; id++) {
            if (id % (count / 8) == 0) {
                maxStepMillis = 1 << random.nextInt(7);
                delayedShare = random.nextInt(3) * 0.15;
                timeMillis += random.nextInt(4) == 0 ? random.nextInt(20_000) : 0;
            }
            timeMillis += random.nextInt(maxStepMillis + 1);
            long delayMillis =
                    random.nextDouble() < delayedShare ? random.nextInt(1 + (maxDelayMillis >> random.nextInt(6))) : 0;
            payments.add(new Payment(
                    id,
                    "card-" + Math.max(0, random.nextInt(-12, 6)),
                    timeMillis - delayMillis,
                    random.nextLong(-100, 1000)));
        }
        return payments;
    }

    static KeyedStream<String, Payment> readPayments(JobGraph graph, String sourceName, long maxDelayMillis) {
        return graph.readFrom(sourceName, Placeholders.createSource(Payment.class))
                .withEventTime(Payment::timeMillis, Duration.ofMillis(maxDelayMillis))
                .keyBy(Payment::card, Serializers.STRING, SERIALIZER);
    }

    static void addWithFailures(JobHarness harness, String sourceName, List<Payment> payments, Random random) {
        addWithFailures(harness, payments, random, part -> harness.addRecords(sourceName, part));
    }

    static void addWithFailures(
            JobHarness harness, List<Payment> payments, Random random, Consumer<List<Payment>> appender) {
        for (int start = 0; start < payments.size(); ) {
            int end = Math.min(payments.size(), start + 1 + random.nextInt(1 + payments.size() / 3));
            appender.accept(payments.subList(start, end));
            switch (random.nextInt(3)) {
                case 0 -> harness.crashAndRestore();
                case 1 -> harness.rescaleWorkers(random.nextInt(1, 5));
                default -> harness.runUntilIdle();
            }
            start = end;
        }
    }

    /** {@code -Dkeylane.seed-count} selects more. */
    static LongStream generateSeeds() {
        return LongStream.range(0, Long.getLong("keylane.seed-count", 3));
    }
}
