package fraudchecker.distributed.log;

import fraudchecker.distributed.digest.Digest;
import fraudchecker.distributed.digest.OutputTopic;
import fraudchecker.verify.Defect;
import fraudchecker.watch.LatencyHistograms;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/**
 * What one watcher saw in one second.
 *
 * @param stages the stages that the watcher has found since its previous entry
 * @param longestGapMs the longest time without a score in one partition that ended in this second
 * @param latencies a compressed histogram each for the hot card and for the other cards
 * @param partitionLatencies a compressed histogram for each partition that had a score
 */
public record WatchEntry(
        Share share,
        long epochSecond,
        List<Stage> stages,
        long longestGapMs,
        List<String> latencies,
        Map<Integer, String> partitionLatencies,
        List<Digest> digests,
        List<RecordDefect> defects) {
    public static final int SIGNIFICANT_DIGITS = 2;

    /** The records of one kind that are defective whatever the model says. */
    public record RecordDefect(OutputTopic topic, Defect defect, long count, String example) {}

    public static List<String> encodeLatencies(LatencyHistograms histograms) {
        return List.of(encodeHistogram(histograms.hotCard()), encodeHistogram(histograms.otherCards()));
    }

    public void addLatenciesTo(LatencyHistograms sum) {
        sum.hotCard().add(decodeHistogram(latencies.get(0)));
        sum.otherCards().add(decodeHistogram(latencies.get(1)));
    }

    public void addPartitionLatenciesTo(Map<Integer, Histogram> sums) {
        partitionLatencies.forEach(
                (partition, text) -> sums.computeIfAbsent(partition, key -> new Histogram(SIGNIFICANT_DIGITS))
                        .add(decodeHistogram(text)));
    }

    public static String encodeHistogram(Histogram histogram) {
        ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
        int size = histogram.encodeIntoCompressedByteBuffer(buffer);
        return Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), size));
    }

    private static Histogram decodeHistogram(String text) {
        try {
            return Histogram.fromString(text);
        } catch (DataFormatException exception) {
            throw new IllegalArgumentException("a watch log has a corrupt histogram", exception);
        }
    }
}
