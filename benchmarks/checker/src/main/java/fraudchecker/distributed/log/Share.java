package fraudchecker.distributed.log;

import fraudchecker.workload.Workload;
import java.util.BitSet;
import java.util.Comparator;
import java.util.stream.IntStream;

/** One of {@code count} sets of partitions with about equal numbers of events. */
public record Share(int index, int count) {
    public Share {
        if (index < 0 || index >= count) {
            throw new IllegalArgumentException(
                    "--share %d/%d: the index must be at least 0 and below the count".formatted(index, count));
        }
    }

    public static Share parseText(String text) {
        if (!text.matches("\\d{1,6}/\\d{1,6}")) {
            throw new IllegalArgumentException("--share " + text + " does not have the form INDEX/COUNT");
        }
        String[] parts = text.split("/", 2);
        return new Share(Integer.parseInt(parts[0]), Integer.parseInt(parts[1]));
    }

    /** Assigns each partition, the largest first, to the share with the fewest events. */
    public BitSet selectPartitions(Workload workload) {
        double[] eventShares = new double[count];
        BitSet selected = new BitSet();
        IntStream.range(0, workload.partitionCount())
                .boxed()
                .sorted(Comparator.comparingDouble(workload::estimateEventShare).reversed())
                .forEachOrdered(partition -> {
                    int smallestIndex = IntStream.range(0, count)
                            .boxed()
                            .min(Comparator.comparingDouble(candidate -> eventShares[candidate]))
                            .orElseThrow();
                    eventShares[smallestIndex] += workload.estimateEventShare(partition);
                    selected.set(partition, smallestIndex == index);
                });
        return selected;
    }
}
