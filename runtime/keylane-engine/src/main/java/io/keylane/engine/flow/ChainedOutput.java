package io.keylane.engine.flow;

import java.util.TreeMap;

/**
 * What one keyed fragment of a chained job emits for later fragments, and its credit for that. Whatever the fragment has run
 * is sent, so its timers wait for credit before they start. Its records have waited at their source.
 *
 * <p>Thread ownership: the task's loop.
 */
public final class ChainedOutput {
    /** The means cover about this many invocations. */
    private static final double MEAN_INVOCATION_COUNT = 64;

    /** Bounds the unfinished timers after a series without output, because the next ones may have some. */
    private static final double MIN_BYTES_PER_TIMER = PendingBytes.TYPICAL_RECORD_BYTES / 16.0;

    private final TreeMap<Long, Long> unsentTimerBytesByEpoch = new TreeMap<>();
    private long unsentTimerBytes;
    private long creditBytes;
    private double bytesPerTimer = PendingBytes.TYPICAL_RECORD_BYTES;
    private double bytesPerRecordByte = 1;
    /** The records that {@code bytesPerRecordByte} covers. Its initial value counts as one, so that few records correct it. */
    private double measuredRecordCount = 1;

    private long epochRecordCount;
    private long roundTimerBytes;
    private long roundRecordBytes;

    public ChainedOutput(long creditBytes) {
        this.creditBytes = creditBytes;
    }

    /** {@code byteCount} is negative if credit is used or withdrawn. */
    public void grantCredit(long byteCount) {
        creditBytes += byteCount;
    }

    public void addRecordOutput(long byteCount) {
        roundRecordBytes += byteCount;
    }

    public void addTimerOutput(long epoch, long byteCount) {
        roundTimerBytes += byteCount;
        unsentTimerBytes += byteCount;
        unsentTimerBytesByEpoch.merge(epoch, byteCount, Long::sum);
    }

    public boolean hasTimerOutput(long epoch) {
        return unsentTimerBytesByEpoch.containsKey(epoch);
    }

    /** The output of a drained epoch is sent, and then charged to the credit. */
    public void sendEpoch(long epoch) {
        Long byteCount = unsentTimerBytesByEpoch.remove(epoch);
        unsentTimerBytes -= byteCount == null ? 0 : byteCount;
    }

    /** Must precede {@link InputFlow#finishRound} of both flows. */
    public void finishRound(InputFlow recordFlow, InputFlow timerFlow) {
        long timerCount = timerFlow.getRoundFinishedCount();
        if (timerCount > 0) {
            bytesPerTimer =
                    updateMean(bytesPerTimer, (double) roundTimerBytes / timerCount, timerCount, MEAN_INVOCATION_COUNT);
            roundTimerBytes = 0;
        }
        if (recordFlow.getRoundFinishedCount() > 0) {
            bytesPerRecordByte = updateMean(
                    bytesPerRecordByte,
                    (double) roundRecordBytes / recordFlow.getRoundFinishedBytes(),
                    recordFlow.getRoundFinishedCount(),
                    measuredRecordCount);
            measuredRecordCount =
                    Math.min(MEAN_INVOCATION_COUNT, measuredRecordCount + recordFlow.getRoundFinishedCount());
            roundRecordBytes = 0;
            epochRecordCount += recordFlow.getRoundFinishedCount();
        }
    }

    /**
     * Takes the input and output of all tasks in one epoch as the measurement if this task has had few records: its sources
     * also feed the keys of other tasks. That output includes the timers', so it raises the mean only to its initial value.
     */
    public void recordJobOutput(long inputBytes, long outputBytes) {
        if (inputBytes > 0 && epochRecordCount < MEAN_INVOCATION_COUNT) {
            double maxRatio = epochRecordCount == 0 ? Math.max(1, bytesPerRecordByte) : bytesPerRecordByte;
            bytesPerRecordByte = (bytesPerRecordByte + Math.min(maxRatio, (double) outputBytes / inputBytes)) / 2;
        }
        epochRecordCount = 0;
    }

    /** The output of records does not count, so that records and timers both advance whenever there is credit. */
    public boolean hasCreditForTimer(long unfinishedTimerCount) {
        return unsentTimerBytes + unfinishedTimerCount * Math.max(MIN_BYTES_PER_TIMER, bytesPerTimer) < creditBytes;
    }

    /** Returns the input whose output would use {@code outputCreditBytes}. The result has the same sign. */
    public long computeInputCredit(long outputCreditBytes) {
        return outputCreditBytes <= 0 ? outputCreditBytes : (long) Math.max(1, outputCreditBytes / bytesPerRecordByte);
    }

    private static double updateMean(double mean, double sample, long sampleCount, double meanCount) {
        return mean + (sample - mean) * sampleCount / (sampleCount + meanCount);
    }
}
