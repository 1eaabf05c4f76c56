package fraudchecker.distributed.load;

import fraudchecker.distributed.digest.Digest;
import fraudchecker.distributed.digest.DigestTable;
import fraudchecker.distributed.digest.RecordDigester;
import fraudchecker.distributed.log.LogFile;
import fraudchecker.distributed.log.ModelEntry;
import fraudchecker.distributed.log.Share;
import fraudchecker.model.PartitionModel;
import fraudchecker.model.Payment;
import fraudchecker.model.Score;
import fraudchecker.model.ScoreListener;
import fraudchecker.util.Utf8;
import fraudchecker.workload.EventGenerator;
import fraudchecker.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Collection;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Computes the digests of the output that one share of the input partitions must cause. It generates the input again
 * and needs no Kafka, so it may run at any time and on any host.
 *
 * <p>A subsequence of the generated events has no late event, so one sequential model serves all partitions of the share.
 */
public final class ShareModel implements ScoreListener {
    private final Workload workload;
    private final Share share;
    private final BitSet partitions;
    private final EventGenerator generator;
    private final RecordDigester digester;
    private final PartitionModel model;
    private final DigestTable digests = new DigestTable();
    private final long[] nextOffsets;
    private long eventIndex;

    public ShareModel(Workload workload, Share share, double sampleShare) {
        this.workload = workload;
        this.share = share;
        this.partitions = share.selectPartitions(workload);
        this.generator = new EventGenerator(workload);
        this.digester = new RecordDigester(workload, sampleShare);
        this.model = new PartitionModel(workload.job(), digester.sample(), share.index(), this);
        this.nextOffsets = new long[workload.partitionCount()];
    }

    /** Writes one entry per block, up to the end of the measured phase. */
    public void writeLog(Path outputDirectory) throws IOException {
        try (var log = new LogFile<>(outputDirectory, ModelEntry.class, Integer.toString(share.index()))) {
            while (eventIndex < workload.getPreloadEventCount() + workload.eventCount()) {
                long endIndex = digester.blocks().getEndIndex(eventIndex);
                for (; eventIndex < endIndex; eventIndex++) {
                    applyEvent();
                }
                // Every later event has a higher event_time, so it cannot change what these timers emit.
                fireTimers(generator.getNominalTime(endIndex) - workload.job().maxOutOfOrdernessMs() - 1);
                log.appendEntry(new ModelEntry(share, endIndex, digests.drainDigests()));
            }
        }
    }

    @Override
    public void acceptScore(Score score, boolean deterministic) {
        digests.addDigest(digester.digestScore(eventIndex, score));
    }

    @Override
    public void acceptUnsampledPayment(Payment payment) {
        digests.addDigest(digester.digestScoreIdentity(eventIndex, payment.cardId()));
    }

    private void applyEvent() {
        byte[] key = Utf8.encodeText(generator.getCardId(eventIndex));
        int partition = workload.computePartition(key);
        if (!partitions.get(partition)) {
            return;
        }
        long offset = nextOffsets[partition]++;
        if (generator.isInvalid(eventIndex)) {
            digests.addDigest(digester.digestRejection(
                    partition,
                    offset,
                    generator.hasNullKey(eventIndex) ? null : key,
                    generator.generateValue(eventIndex)));
        } else {
            model.applyPayment(generator.generatePayment(eventIndex));
        }
    }

    private void fireTimers(long watermark) {
        removeDue(model.getCardModel().getOpenHolds(), hold -> hold.expiresAt() <= watermark, digester::digestHold);
        removeDue(
                model.getMerchantModel().getWindows(),
                window -> digester.getDueTime(window) <= watermark,
                digester::digestWindow);
    }

    private <T> void removeDue(Collection<T> values, Predicate<T> isDue, Function<T, Digest> digestValue) {
        values.stream().filter(isDue).map(digestValue).forEach(digests::addDigest);
        values.removeIf(isDue);
    }
}
