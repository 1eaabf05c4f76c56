package fraudchecker.verify;

import fraudchecker.model.InvalidRecordException;
import fraudchecker.model.Payment;
import fraudchecker.model.Score;
import fraudchecker.model.ScoreListener;
import fraudchecker.util.Json;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Compares scores, identified by card_id and sequence, with fingerprints of the model's scores. The expected values
 * in examples come from a second run of the model over the affected cards.
 */
final class ScoreComparison extends TopicComparison {
    private record ScoreId(String cardId, long sequence) {}

    private final InputSnapshot input;
    private final Map<String, ExpectedCard> cards = new ConcurrentHashMap<>();
    private final LongAdder expectedCount = new LongAdder();
    private final LongAdder receivedCount = new LongAdder();
    private final LongAdder nondeterministicCount = new LongAdder();
    private final ScoreTotals expectedUnsampled = new ScoreTotals();
    private final ScoreTotals actualUnsampled = new ScoreTotals();
    private final Set<ScoreId> exampleIds = ConcurrentHashMap.newKeySet();
    private final Map<ScoreId, Score> exampleScores = new ConcurrentHashMap<>();

    ScoreComparison(String topic, InputSnapshot input) {
        super(topic);
        this.input = input;
    }

    ScoreListener createListener(int inputPartition) {
        return new ScoreListener() {
            @Override
            public void acceptScore(Score score, boolean deterministic) {
                addExpected(inputPartition, score, deterministic);
            }

            @Override
            public void acceptUnsampledPayment(Payment payment) {
                expectedUnsampled.addScore(payment.cardId(), payment.eventId());
            }
        };
    }

    private void addExpected(int inputPartition, Score score, boolean deterministic) {
        ExpectedCard card = cards.computeIfAbsent(score.cardId(), cardId -> new ExpectedCard(inputPartition));
        if (card.inputPartition != inputPartition) {
            throw new IllegalArgumentException("invalid input: card_id %s is in partitions %d and %d"
                    .formatted(score.cardId(), card.inputPartition, inputPartition));
        }
        card.addScore(score, deterministic);
        expectedCount.increment();
        if (!deterministic) {
            nondeterministicCount.increment();
        }
    }

    @Override
    void compareRecord(ConsumerRecord<byte[], byte[]> record) throws InvalidRecordException {
        Score actual = Score.parseValue(record.value());
        if (!input.sample().containsKey(actual.cardId())) {
            actualUnsampled.addScore(actual.cardId(), actual.eventId());
            return;
        }
        ExpectedCard card = cards.get(actual.cardId());
        if (card == null || actual.sequence() < 1 || actual.sequence() > card.getScoreCount()) {
            int eventCount = card == null ? 0 : card.getScoreCount();
            findings.addDefect(
                    Defect.UNEXPECTED, () -> describeRecord(record) + ": the card has " + eventCount + " events");
            return;
        }
        synchronized (card) {
            if (card.isReceived(actual.sequence())) {
                findings.addDefect(Defect.DUPLICATE, () -> describeRecord(record));
                return;
            }
            String orderViolation = card.findOrderViolation(actual.sequence(), record.partition());
            if (orderViolation != null) {
                findings.addDefect(Defect.OUT_OF_ORDER, () -> describeRecord(record) + ": " + orderViolation);
            }
            if (!card.isMatch(actual) || !hasKey(record, actual.cardId())) {
                ScoreId id = new ScoreId(actual.cardId(), actual.sequence());
                if (findings.addDefect(
                        Defect.WRONG_VALUE, () -> describeRecord(record) + ", expected " + formatExpected(id))) {
                    exampleIds.add(id);
                }
            }
            card.markReceived(actual.sequence(), record.partition());
        }
        receivedCount.increment();
    }

    @Override
    long getExpectedCount() {
        return expectedCount.sum() + expectedUnsampled.getCount();
    }

    @Override
    long getPendingCount() {
        return expectedCount.sum()
                - receivedCount.sum()
                + Math.max(0, expectedUnsampled.getCount() - actualUnsampled.getCount());
    }

    long getCardCount() {
        return cards.size();
    }

    long getNondeterministicCount() {
        return nondeterministicCount.sum();
    }

    @Override
    void finishComparison() throws Exception {
        actualUnsampled.addDifference(expectedUnsampled, findings);
        if (getPendingCount() > 0) {
            cards.forEach(this::addMissingScores);
        }
        Set<String> cardIds = new HashSet<>();
        Set<Integer> partitions = new HashSet<>();
        for (ScoreId id : exampleIds) {
            cardIds.add(id.cardId());
            partitions.add(Objects.requireNonNull(cards.get(id.cardId())).inputPartition);
        }
        input.recomputeScores(partitions, cardIds, (score, deterministic) -> {
            ScoreId id = new ScoreId(score.cardId(), score.sequence());
            if (exampleIds.contains(id)) {
                exampleScores.put(id, score);
            }
        });
    }

    private void addMissingScores(String cardId, ExpectedCard card) {
        for (long sequence = 1; sequence <= card.getScoreCount(); sequence++) {
            if (!card.isReceived(sequence)) {
                ScoreId id = new ScoreId(cardId, sequence);
                if (findings.addDefect(Defect.MISSING, () -> formatExpected(id))) {
                    exampleIds.add(id);
                }
            }
        }
    }

    private String formatExpected(ScoreId id) {
        return Json.formatValue(exampleScores.containsKey(id) ? exampleScores.get(id) : id);
    }
}
