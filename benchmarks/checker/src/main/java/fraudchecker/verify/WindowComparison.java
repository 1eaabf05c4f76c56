package fraudchecker.verify;

import fraudchecker.model.InvalidRecordException;
import fraudchecker.model.JobResult;
import fraudchecker.model.KeySample;
import fraudchecker.model.MerchantWindow;
import fraudchecker.util.Json;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Expects one row per window, except that the rows of a window that a late event may reopen are summed. */
final class WindowComparison extends KeyedComparison<MerchantWindow.Key, MerchantWindow> {
    private final Map<MerchantWindow.Key, MerchantWindow> expectedSums = new HashMap<>();
    private final Map<MerchantWindow.Key, MerchantWindow> actualSums = new HashMap<>();
    private final Set<MerchantWindow.Key> windowsWithUnknownNewCardCount;

    private final KeySample sample;

    WindowComparison(String topic, JobResult result, KeySample sample) {
        super(topic);
        this.sample = sample;
        windowsWithUnknownNewCardCount = result.getWindowsWithUnknownNewCardCount();
        for (MerchantWindow closedWindow : result.getClosedWindows()) {
            MerchantWindow window = clearUnknownNewCardCount(closedWindow);
            if (result.getReopenedWindows().contains(window.toKey())) {
                expectedSums.put(window.toKey(), window);
            } else {
                addRequired(window);
            }
        }
    }

    @Override
    void compareRecord(ConsumerRecord<byte[], byte[]> record) throws InvalidRecordException {
        MerchantWindow actual = parseRecord(record);
        MerchantWindow summand = sample.containsKey(actual.merchantId())
                ? actual
                : new MerchantWindow(
                        KeySample.OTHER_MERCHANTS,
                        actual.windowStart(),
                        actual.count(),
                        actual.amount(),
                        actual.refundCount(),
                        0);
        if (!expectedSums.containsKey(summand.toKey())) {
            compareValue(actual, record);
            return;
        }
        if (actual.count() < 1 || !hasKey(record, actual.merchantId())) {
            findings.addDefect(
                    Defect.WRONG_VALUE, () -> describeRecord(record) + ", expected count >= 1 and key merchant_id");
        }
        synchronized (this) {
            actualSums.merge(summand.toKey(), summand, MerchantWindow::addAggregates);
        }
    }

    @Override
    long getExpectedCount() {
        return super.getExpectedCount() + expectedSums.size();
    }

    @Override
    synchronized long getPendingCount() {
        return super.getPendingCount()
                + expectedSums.values().stream().filter(this::isIncomplete).count();
    }

    @Override
    synchronized void finishComparison() {
        super.finishComparison();
        for (MerchantWindow expected : expectedSums.values()) {
            MerchantWindow actual = actualSums.get(expected.toKey());
            if (actual == null) {
                findings.addDefect(Defect.MISSING, () -> describeValue(expected));
            } else if (!actual.equals(expected)) {
                findings.addDefect(
                        Defect.WRONG_VALUE,
                        () -> "sum of rows " + describeValue(actual) + ", expected " + describeValue(expected));
            }
        }
    }

    @Override
    MerchantWindow parseRecord(ConsumerRecord<byte[], byte[]> record) throws InvalidRecordException {
        return clearUnknownNewCardCount(MerchantWindow.parseValue(record.value()));
    }

    @Override
    MerchantWindow.Key getIdentity(MerchantWindow window) {
        return window.toKey();
    }

    @Override
    boolean isMatch(MerchantWindow expected, MerchantWindow actual, ConsumerRecord<byte[], byte[]> record) {
        return expected.equals(actual) && hasKey(record, expected.merchantId());
    }

    @Override
    String describeValue(MerchantWindow window) {
        return Json.formatValue(window);
    }

    private MerchantWindow clearUnknownNewCardCount(MerchantWindow window) {
        if (!windowsWithUnknownNewCardCount.contains(window.toKey())) {
            return window;
        }
        return new MerchantWindow(
                window.merchantId(), window.windowStart(), window.count(), window.amount(), window.refundCount(), 0);
    }

    private boolean isIncomplete(MerchantWindow expected) {
        MerchantWindow actual = actualSums.get(expected.toKey());
        return actual == null || actual.count() < expected.count();
    }
}
