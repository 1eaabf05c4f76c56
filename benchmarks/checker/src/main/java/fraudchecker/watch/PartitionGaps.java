package fraudchecker.watch;

import java.util.Arrays;
import java.util.List;

/** The longest time without a new score in each output partition, after the first score of any partition. */
final class PartitionGaps {
    private static final long NEVER = -1;

    private final long[] lastEpochMicros;
    private final long[] longestGapMicros;
    private long firstEpochMicros = NEVER;

    PartitionGaps(int partitionCount) {
        lastEpochMicros = new long[partitionCount];
        longestGapMicros = new long[partitionCount];
        Arrays.fill(lastEpochMicros, NEVER);
    }

    void addArrival(int partition, long epochMicros) {
        if (firstEpochMicros == NEVER) {
            firstEpochMicros = epochMicros;
        }
        long previousEpochMicros = Math.max(firstEpochMicros, lastEpochMicros[partition]);
        longestGapMicros[partition] = Math.max(longestGapMicros[partition], epochMicros - previousEpochMicros);
        lastEpochMicros[partition] = epochMicros;
    }

    /** Counts the time since each partition's last score as a gap. For a phase whose scores are incomplete. */
    void closeOpenGaps(long epochMicros) {
        for (int partition = 0; partition < lastEpochMicros.length; partition++) {
            addArrival(partition, epochMicros);
        }
    }

    List<Long> getLongestGapsMs() {
        return Arrays.stream(longestGapMicros).mapToObj(micros -> micros / 1000).toList();
    }
}
