package fraudchecker.produce;

import fraudchecker.workload.Workload;

/** A range of event indexes. Every phase except PRELOAD ends with the closing events. */
public enum Phase {
    PRELOAD,
    MEASURED,
    ALL;

    long getStartIndex(Workload workload) {
        return this == MEASURED ? workload.getPreloadEventCount() : 0;
    }

    long getEndIndex(Workload workload) {
        return workload.getPreloadEventCount() + (this == PRELOAD ? 0 : workload.eventCount());
    }
}
