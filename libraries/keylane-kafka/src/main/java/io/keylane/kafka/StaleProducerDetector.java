package io.keylane.kafka;

import io.keylane.api.connector.PartitionBoundary;
import io.keylane.kafka.client.BrokerClient;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Samples the keys beyond one boundary for a producer that has kept the former partition count, until all producers have had time
 * to switch. A record shows its count only with a default partitioner. With another one, a key must have reached an added partition.
 *
 * <p>Thread ownership: one thread. Methods block.
 */
final class StaleProducerDetector {
    private static final int RECORD_COUNT = 500;
    private static final KeySample.Limits LIMITS = new KeySample.Limits(RECORD_COUNT, RECORD_COUNT, 256 << 10);

    private final PartitionBoundary boundary;
    private final long switchTimeoutMillis;

    /** By former partition, the offset after the last stale record that was found, or 0. */
    private final long[] staleOffsets;

    /** The end offsets of the previous sample; empty before the first. */
    private List<Long> sampledOffsets = List.of();

    private boolean isProducerActive;
    private boolean isFinished;
    private long deadlineMillis;

    StaleProducerDetector(PartitionBoundary boundary, long switchTimeoutMillis) {
        this.boundary = boundary;
        this.switchTimeoutMillis = switchTimeoutMillis;
        staleOffsets = new long[boundary.getFormerPartitionCount()];
        deadlineMillis = BrokerClient.getMonotonicMillis() + switchTimeoutMillis;
    }

    boolean isFinished() {
        return isFinished;
    }

    /** Returns the boundary with the stale offsets that were found so far. */
    PartitionBoundary getBoundary() {
        List<Long> offsets = isProducerActive
                ? Collections.nCopies(staleOffsets.length, PartitionBoundary.END_OF_PARTITION)
                : Arrays.stream(staleOffsets).boxed().toList();
        return offsets.stream().allMatch(offset -> offset == 0)
                ? boundary
                : new PartitionBoundary(boundary.offsets(), boundary.newPartitionCount(), offsets);
    }

    /** Samples the first and the last records between the boundary and {@code nextBoundary}, or the topic's end if that is null. */
    void sampleKeys(KeySampler sampler, @Nullable PartitionBoundary nextBoundary) {
        long startMillis = BrokerClient.getMonotonicMillis();
        int formerCount = boundary.getFormerPartitionCount();
        List<Long> topicEnds = nextBoundary == null ? sampler.listEndOffsets() : nextBoundary.offsets();
        List<Long> endOffsets = topicEnds.subList(0, boundary.newPartitionCount());
        isProducerActive = false;
        if (!endOffsets.equals(sampledOffsets)) {
            IntToLongFunction getBoundaryOffset =
                    partition -> partition < formerCount ? boundary.offsets().get(partition) : 0;
            List<KeySample> earlier = sampler.samplePartitions(
                    partition -> boundary.offsets().get(partition) - RECORD_COUNT,
                    boundary.offsets(),
                    partition -> LIMITS);
            List<KeySample> heads = sampler.samplePartitions(getBoundaryOffset, endOffsets, partition -> LIMITS);
            List<KeySample> tails = sampler.samplePartitions(
                    partition -> Math.max(
                            getBoundaryOffset.applyAsLong(partition), endOffsets.get(partition) - RECORD_COUNT),
                    endOffsets,
                    partition -> LIMITS);
            inspectSamples(
                    earlier, Stream.concat(heads.stream(), tails.stream()).toList(), topicEnds.size());
            sampledOffsets = endOffsets;
        }
        deadlineMillis = isProducerActive ? startMillis + switchTimeoutMillis : deadlineMillis;
        isFinished = !isProducerActive && (nextBoundary != null || startMillis >= deadlineMillis);
    }

    private void inspectSamples(List<KeySample> earlier, List<KeySample> later, int presentCount) {
        int formerCount = boundary.getFormerPartitionCount();
        int newCount = boundary.newPartitionCount();
        List<KeySample> added =
                later.stream().filter(sample -> sample.partition >= formerCount).toList();
        Set<Long> movedKeys = collectKeys(added);
        // Each partitioner puts all keys into a single partition.
        int keyCount =
                movedKeys.size() + (formerCount > 1 ? collectKeys(earlier).size() : 0);
        KeyPlacement placement = Arrays.stream(KeyPlacement.values())
                .filter(candidate -> keyCount >= AdditionDetector.MIN_KEY_COUNT
                        && earlier.stream().allMatch(sample -> sample.matchesPlacement(candidate, formerCount))
                        && added.stream().allMatch(sample -> sample.matchesPlacement(candidate, newCount)))
                .findFirst()
                .orElse(null);
        boolean keepsKeysTogether = collectKeys(earlier).size()
                == earlier.stream().mapToInt(sample -> sample.getKeys().size()).sum();
        for (KeySample sample : later) {
            int partition = sample.partition;
            if (partition >= formerCount) {
                continue;
            }
            LongPredicate isStale = placement == null
                    ? key -> keepsKeysTogether && presentCount == newCount && movedKeys.contains(key)
                    : key -> placement.selectPartition(key, formerCount) == partition
                            && placement.selectPartition(key, newCount) != partition
                            && placement.selectPartition(key, presentCount) != partition;
            long staleOffset = sample.findEndOffset(isStale);
            staleOffsets[partition] = Math.max(staleOffsets[partition], staleOffset);
            isProducerActive |=
                    placement != null && !sampledOffsets.isEmpty() && staleOffset > sampledOffsets.get(partition);
        }
    }

    private static Set<Long> collectKeys(List<KeySample> samples) {
        return samples.stream().flatMap(sample -> sample.getKeys().stream()).collect(Collectors.toSet());
    }
}
