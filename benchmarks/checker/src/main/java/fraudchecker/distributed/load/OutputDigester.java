package fraudchecker.distributed.load;

import fraudchecker.distributed.digest.Digest;
import fraudchecker.distributed.digest.DigestTable;
import fraudchecker.distributed.digest.OutputTopic;
import fraudchecker.distributed.digest.RecordDigester;
import fraudchecker.distributed.log.WatchEntry;
import fraudchecker.model.Hold;
import fraudchecker.model.InvalidRecordException;
import fraudchecker.model.MerchantWindow;
import fraudchecker.model.Rejection;
import fraudchecker.model.Score;
import fraudchecker.util.Hashing;
import fraudchecker.util.Utf8;
import fraudchecker.verify.Defect;
import fraudchecker.verify.RejectionComparison;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Digests the job's output records, and finds the defects that a sum conceals: those of order, keys and format. */
final class OutputDigester {
    private record DefectKind(OutputTopic topic, Defect defect) {}

    private final RecordDigester digester;
    private final DigestTable digests = new DigestTable();
    private final Map<DefectKind, WatchEntry.RecordDefect> defects = new LinkedHashMap<>();

    /** By the hash of a sampled card and its output partition. A card in a second partition starts above sequence 1. */
    private final Long2LongMap lastSequences = new Long2LongOpenHashMap();

    /** By the hash of a merchant. */
    private final Long2LongMap lastWindowStarts = new Long2LongOpenHashMap();

    OutputDigester(RecordDigester digester) {
        this.digester = digester;
    }

    void addScore(ConsumerRecord<byte[], byte[]> record, long eventIndex) {
        try {
            String cardId = Utf8.decodeBytes(record.key());
            if (cardId == null || eventIndex < 0) {
                throw new InvalidRecordException("key or event_id is not that of a generated event");
            }
            if (!digester.sample().containsKey(cardId)) {
                digests.addDigest(digester.digestScoreIdentity(eventIndex, cardId));
                return;
            }
            Score score = Score.parseValue(record.value());
            checkKey(record, score.cardId());
            digests.addDigest(digester.digestScore(eventIndex, score));
            long lastSequence = lastSequences.put(
                    Hashing.addLong(Hashing.addString(0, cardId), record.partition()), score.sequence());
            if (score.sequence() != lastSequence + 1) {
                addDefect(OutputTopic.SCORES, Defect.OUT_OF_ORDER, record, "it follows sequence " + lastSequence);
            }
        } catch (InvalidRecordException exception) {
            addDefect(OutputTopic.SCORES, Defect.UNEXPECTED, record, exception.getMessage());
        }
    }

    /** Adds a record of any topic but that of the scores. */
    void addRecord(OutputTopic topic, ConsumerRecord<byte[], byte[]> record) {
        try {
            switch (topic) {
                case EXPIRED_HOLDS -> {
                    Hold hold = Hold.parseValue(record.value());
                    checkKey(record, hold.cardId());
                    digests.addDigest(digester.digestHold(hold));
                }
                case MERCHANT_WINDOWS -> addWindow(record);
                default -> {
                    Rejection rejection = RejectionComparison.parseRejection(record);
                    digests.addDigest(digester.digestRejection(
                            rejection.sourcePartition(), rejection.sourceOffset(), rejection.key(), rejection.value()));
                }
            }
        } catch (InvalidRecordException exception) {
            addDefect(topic, Defect.UNEXPECTED, record, exception.getMessage());
        }
    }

    List<Digest> drainDigests() {
        return digests.drainDigests();
    }

    List<WatchEntry.RecordDefect> drainDefects() {
        List<WatchEntry.RecordDefect> drained = List.copyOf(defects.values());
        defects.clear();
        return drained;
    }

    private void addWindow(ConsumerRecord<byte[], byte[]> record) throws InvalidRecordException {
        MerchantWindow window = MerchantWindow.parseValue(record.value());
        checkKey(record, window.merchantId());
        if (window.count() < 1) {
            throw new InvalidRecordException("count is less than 1");
        }
        digests.addDigest(digester.digestWindow(window));
        long lastWindowStart = lastWindowStarts.put(Hashing.addString(0, window.merchantId()), window.windowStart());
        if (window.windowStart() <= lastWindowStart) {
            addDefect(
                    OutputTopic.MERCHANT_WINDOWS,
                    Defect.OUT_OF_ORDER,
                    record,
                    "it follows window_start " + lastWindowStart);
        }
    }

    private static void checkKey(ConsumerRecord<byte[], byte[]> record, String expectedKey)
            throws InvalidRecordException {
        if (!expectedKey.equals(Utf8.decodeBytes(record.key()))) {
            throw new InvalidRecordException("key is not " + expectedKey);
        }
    }

    private void addDefect(
            OutputTopic topic, Defect defect, ConsumerRecord<byte[], byte[]> record, @Nullable String reason) {
        defects.compute(
                new DefectKind(topic, defect),
                (kind, previous) -> previous == null
                        ? new WatchEntry.RecordDefect(
                                topic,
                                defect,
                                1,
                                "partition %d offset %d value %s: %s"
                                        .formatted(
                                                record.partition(),
                                                record.offset(),
                                                Utf8.decodeBytes(record.value()),
                                                reason))
                        : new WatchEntry.RecordDefect(topic, defect, previous.count() + 1, previous.example()));
    }
}
