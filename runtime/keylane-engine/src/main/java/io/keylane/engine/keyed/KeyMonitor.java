package io.keylane.engine.keyed;

import io.keylane.protocol.KeyReport;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Watches the keys of a task for hot and slow ones.
 *
 * <p>Thread ownership: the task's loop, except for {@link #getReports}.
 */
public final class KeyMonitor {
    private static final long REPORT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MAX_REPORT_COUNT = 3;

    /** Is told of a queue that is far above its bound and needs {@code drainNanos}, once per wait of its key. */
    public interface OverloadListener {
        void handleOverloadedKey(List<Invocation> firstRecords, int queueLength, long drainNanos);
    }

    private final LongSupplier clock;
    private final HotKeys hotKeys = new HotKeys();
    private final SlowKeys slowKeys;
    private long sampleStartNanos = Long.MIN_VALUE;
    private volatile List<KeyReport> reports = List.of();

    /** A slow key's queue is limited to the records that it finishes in {@code drainTimeNanos}. */
    public KeyMonitor(LongSupplier clock, long drainTimeNanos, int flowCount, OverloadListener listener) {
        this.clock = clock;
        slowKeys = new SlowKeys(clock, drainTimeNanos, flowCount, listener);
    }

    /** Returns how many unfinished records one flow may have without a slow key's queue exceeding its bound. */
    public long computeRecordLimit(int flowIndex) {
        return slowKeys.computeRecordLimit(flowIndex, false);
    }

    /** Returns that limit if each call that is not measured yet turns out to be slow. */
    public long computeProvisionalRecordLimit(int flowIndex) {
        return slowKeys.computeRecordLimit(flowIndex, true);
    }

    /** Renews the reports if they are a second old. */
    public void updateReports(KeyedExecutor executor) {
        long nowNanos = clock.getAsLong();
        if (sampleStartNanos == Long.MIN_VALUE) {
            sampleStartNanos = nowNanos;
        } else if (nowNanos - sampleStartNanos >= REPORT_INTERVAL_NANOS) {
            List<KeyReport> slowReports = slowKeys.reportKeys();
            Stream<KeyReport> hotReports =
                    hotKeys.reportKeys(nowNanos - sampleStartNanos, executor::getQueueLength).stream()
                            .filter(hot -> slowReports.stream()
                                    .noneMatch(slow -> slow.operator().equals(hot.operator())
                                            && Arrays.equals(slow.key(), hot.key())));
            reports = Stream.concat(slowReports.stream(), hotReports)
                    .limit(MAX_REPORT_COUNT)
                    .toList();
            sampleStartNanos = nowNanos;
        }
    }

    /** Returns the slowest keys, and then the hottest. */
    public List<KeyReport> getReports() {
        return reports;
    }

    void countRecord(Invocation record) {
        hotKeys.countRecord(record.key);
        slowKeys.countRecord(record.flowIndex);
    }

    double computeDrainableCount(KeyQueue queue, long durationNanos) {
        return slowKeys.computeDrainableCount(queue, durationNanos);
    }

    void recordWait(KeyQueue queue, boolean isCall) {
        slowKeys.recordWait(queue, isCall);
    }
}
