package fraudchecker.watch;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;

/** The indexes of the phase's events whose scores one poll returned from a partition at {@code epochMicros}. */
record ScoreBatch(
        int partition,
        long epochMicros,
        LongList hotCardIndexes,
        LongList otherCardIndexes,
        List<LatencyGroups.Location> otherCardLocations) {
    int getEventCount() {
        return hotCardIndexes.size() + otherCardIndexes.size();
    }
}
