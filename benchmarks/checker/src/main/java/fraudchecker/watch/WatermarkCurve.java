package fraudchecker.watch;

import fraudchecker.util.Utf8;
import fraudchecker.workload.EventGenerator;
import fraudchecker.workload.Workload;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** The job's watermark as a function of the index of the last event sent, derived from the workload alone. */
final class WatermarkCurve {
    static final long NO_INDEX = -1;

    /** Strictly increasing. The event {@code eventIndexes[i]} raises the watermark to {@code watermarks[i]}. */
    private final LongArrayList watermarks = new LongArrayList();

    private final LongArrayList eventIndexes = new LongArrayList();

    /** Covers the events in [startIndex, endIndex), without the closing events. */
    WatermarkCurve(Workload workload, long startIndex, long endIndex) {
        EventGenerator generator = new EventGenerator(workload);
        long[] maxEventTimes = new long[workload.partitionCount()];
        long minMaxEventTime = 0;
        for (long index = startIndex; index < endIndex; index++) {
            long eventTime = generator.getEventTime(index);
            if (eventTime <= minMaxEventTime || generator.isInvalid(index)) {
                continue;
            }
            int partition = workload.computePartition(Utf8.encodeText(generator.getCardId(index)));
            maxEventTimes[partition] = Math.max(maxEventTimes[partition], eventTime);
            long newMinimum = Arrays.stream(maxEventTimes).min().orElseThrow();
            if (newMinimum > minMaxEventTime) {
                minMaxEventTime = newMinimum;
                watermarks.add(newMinimum - workload.job().maxOutOfOrdernessMs() - 1);
                eventIndexes.add(index);
            }
        }
    }

    /** Returns the index of the first event after which the watermark is at least {@code time}, or NO_INDEX. */
    long findTriggerIndex(long time) {
        int position = Arrays.binarySearch(watermarks.elements(), 0, watermarks.size(), time);
        int firstPosition = position >= 0 ? position : -position - 1;
        return firstPosition < watermarks.size() ? eventIndexes.getLong(firstPosition) : NO_INDEX;
    }
}
