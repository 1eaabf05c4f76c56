package fraudchecker.produce;

/** {@code maxScheduleLagMs} is the largest delay of a send behind its scheduled time; 0 without a rate. */
public record ProduceReport(
        long recordCount,
        long invalidRecordCount,
        int closingEventCount,
        double seconds,
        long recordsPerSecond,
        double maxScheduleLagMs) {

    static ProduceReport createReport(
            long recordCount, long invalidRecordCount, int closingEventCount, double seconds, long maxLagMicros) {
        long recordsPerSecond = (long) (recordCount / Math.max(seconds, 0.001));
        return new ProduceReport(
                recordCount, invalidRecordCount, closingEventCount, seconds, recordsPerSecond, maxLagMicros / 1000.0);
    }
}
