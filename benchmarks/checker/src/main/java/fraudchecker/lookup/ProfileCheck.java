package fraudchecker.lookup;

import static java.nio.charset.StandardCharsets.UTF_8;

import fraudchecker.kafka.PartitionScanner;
import fraudchecker.kafka.TopicAdmin;
import fraudchecker.kafka.Topics;
import fraudchecker.model.JobParameters;
import fraudchecker.model.PartitionModel;
import fraudchecker.model.Score;
import fraudchecker.workload.Workload;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Checks the answers for the cards of one input partition, while it replays that partition. An answer must have the effects of
 * exactly the card's events before the offset of its checkpoint. The offsets of an unaligned checkpoint are only bounds, so the
 * answers for a card must also agree with the order of their checkpoints.
 */
public final class ProfileCheck {
    /** Receives the findings of all partitions, on several threads. */
    public interface Listener {
        void reportDefect(String description);

        /** A correct {@code answer} precedes the event {@code nextEventId} of its card. */
        default void reportNextEvent(ProfileAnswer answer, String nextEventId) {}
    }

    private final int partition;
    private final CheckpointOffsets checkpoints;
    private final Listener listener;
    private final PartitionModel model;
    private final Map<String, CardAnswers> answersByCard = new HashMap<>();
    private long offset;

    private static final class CardAnswers {
        /** Those that no event has superseded yet, by sequence. */
        final PriorityQueue<ProfileAnswer> pending =
                new PriorityQueue<>(1, Comparator.comparingLong(ProfileAnswer::sequence));

        @Nullable
        Score lastScore;

        long lastOffset = -1;

        /** The latest checkpoint of an answer that precedes {@code lastScore}. */
        CheckpointOffsets.Position supersededPosition = new CheckpointOffsets.Position(0, -1, 0);
    }

    ProfileCheck(
            JobParameters parameters,
            int partition,
            List<ProfileAnswer> answers,
            CheckpointOffsets checkpoints,
            Listener listener) {
        this.partition = partition;
        this.checkpoints = checkpoints;
        this.listener = listener;
        this.model = new PartitionModel(parameters, partition, (score, isDeterministic) -> acceptScore(score));
        answers.forEach(answer -> answersByCard
                .computeIfAbsent(answer.cardId(), cardId -> new CardAnswers())
                .pending
                .add(answer));
    }

    /** Checks {@code answers} against the whole input, which must have no late events. */
    public static void checkAnswers(
            Topics topics,
            Workload workload,
            List<ProfileAnswer> answers,
            CheckpointOffsets checkpoints,
            Listener listener)
            throws ExecutionException, InterruptedException {
        List<Long> endOffsets;
        try (TopicAdmin admin = new TopicAdmin(topics)) {
            endOffsets = admin.getEndOffsets(topics.getPayments(), IsolationLevel.READ_COMMITTED);
        }
        Map<Integer, List<ProfileAnswer>> answersByPartition = answers.stream()
                .collect(Collectors.groupingBy(answer -> workload.partitioner()
                        .computePartition(answer.cardId().getBytes(UTF_8), workload.partitionCount())));
        answersByPartition.entrySet().parallelStream().forEach(entry -> {
            var check = new ProfileCheck(workload.job(), entry.getKey(), entry.getValue(), checkpoints, listener);
            PartitionScanner.scanPartition(
                    topics,
                    new TopicPartition(topics.getPayments(), entry.getKey()),
                    endOffsets.get(entry.getKey()),
                    record -> check.applyRecord(record.offset(), record.key(), record.value()));
            check.finishCheck();
        });
    }

    void applyRecord(long recordOffset, byte @Nullable [] key, byte[] value) {
        if (key != null && answersByCard.containsKey(new String(key, UTF_8))) {
            offset = recordOffset;
            model.applyRecord(offset, key, value);
        }
    }

    void finishCheck() {
        answersByCard
                .values()
                .forEach(card -> card.pending.forEach(answer -> verifyAnswer(answer, card, Long.MAX_VALUE)));
    }

    private void acceptScore(Score score) {
        CardAnswers card = Objects.requireNonNull(answersByCard.get(score.cardId()));
        CheckpointOffsets.Position latestPosition = card.supersededPosition;
        while (!card.pending.isEmpty() && card.pending.element().sequence() < score.sequence()) {
            ProfileAnswer answer = card.pending.remove();
            if (verifyAnswer(answer, card, offset)) {
                var position = CheckpointOffsets.Position.parseIdentifier(answer.checkpoint());
                latestPosition = position.isAfter(latestPosition) ? position : latestPosition;
                listener.reportNextEvent(answer, score.eventId());
            }
        }
        card.supersededPosition = latestPosition;
        card.lastScore = score;
        card.lastOffset = offset;
    }

    /** Returns whether {@code answer} is the card's current state, and its checkpoint lies between that event and {@code nextOffset}. */
    private boolean verifyAnswer(ProfileAnswer answer, CardAnswers card, long nextOffset) {
        Score score = card.lastScore;
        CheckpointOffsets.Bounds bounds = checkpoints.findBounds(answer.checkpoint(), partition);
        boolean matchesModel = score == null
                ? answer.sequence() == 0
                : answer.sequence() == score.sequence()
                        && answer.digest() == (int) score.digest()
                        && answer.balance() == score.balance();
        if (!matchesModel) {
            listener.reportDefect("%s differs from the model's %s".formatted(answer, score));
        } else if (bounds == null) {
            listener.reportDefect(answer + " names no completed checkpoint");
        } else if (card.lastOffset >= bounds.max()) {
            listener.reportDefect(
                    "%s includes the later offset %d of partition %d".formatted(answer, card.lastOffset, partition));
        } else if (nextOffset < bounds.min()) {
            listener.reportDefect(
                    "%s lacks the earlier offset %d of partition %d".formatted(answer, nextOffset, partition));
        } else if (!CheckpointOffsets.Position.parseIdentifier(answer.checkpoint())
                .isAfter(card.supersededPosition)) {
            listener.reportDefect("%s is newer than an answer at %s".formatted(answer, card.supersededPosition));
        } else {
            return true;
        }
        return false;
    }
}
