package fraudchecker.verify;

import fraudchecker.model.InvalidRecordException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Compares an unordered topic in which each record of type V has a unique identity of type K. */
abstract class KeyedComparison<K, V> extends TopicComparison {
    private final Map<K, V> expectedValues = new HashMap<>();
    private final Set<K> optionalIdentities = new HashSet<>();
    private final Set<K> receivedIdentities = new HashSet<>();
    private long pendingCount;

    KeyedComparison(String topic) {
        super(topic);
    }

    abstract V parseRecord(ConsumerRecord<byte[], byte[]> record) throws InvalidRecordException;

    abstract K getIdentity(V value);

    abstract boolean isMatch(V expected, V actual, ConsumerRecord<byte[], byte[]> record);

    abstract String describeValue(V value);

    final void addRequired(V value) {
        expectedValues.put(getIdentity(value), value);
        pendingCount++;
    }

    final void addOptional(V value) {
        expectedValues.put(getIdentity(value), value);
        optionalIdentities.add(getIdentity(value));
    }

    @Override
    void compareRecord(ConsumerRecord<byte[], byte[]> record) throws InvalidRecordException {
        compareValue(parseRecord(record), record);
    }

    final synchronized void compareValue(V actual, ConsumerRecord<byte[], byte[]> record) {
        K identity = getIdentity(actual);
        V expected = expectedValues.get(identity);
        if (expected == null) {
            findings.addDefect(Defect.UNEXPECTED, () -> describeRecord(record));
        } else if (!receivedIdentities.add(getIdentity(expected))) {
            findings.addDefect(Defect.DUPLICATE, () -> describeRecord(record));
        } else {
            if (!optionalIdentities.contains(identity)) {
                pendingCount--;
            }
            if (!isMatch(expected, actual, record)) {
                findings.addDefect(
                        Defect.WRONG_VALUE, () -> describeRecord(record) + ", expected " + describeValue(expected));
            }
        }
    }

    @Override
    long getExpectedCount() {
        return (long) expectedValues.size() - optionalIdentities.size();
    }

    @Override
    synchronized long getPendingCount() {
        return pendingCount;
    }

    @Override
    synchronized void finishComparison() {
        expectedValues.forEach((identity, expected) -> {
            if (!receivedIdentities.contains(identity) && !optionalIdentities.contains(identity)) {
                findings.addDefect(Defect.MISSING, () -> describeValue(expected));
            }
        });
    }
}
