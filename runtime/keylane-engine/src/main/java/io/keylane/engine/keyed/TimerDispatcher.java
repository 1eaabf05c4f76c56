package io.keylane.engine.keyed;

import io.keylane.protocol.format.KeyGroups;
import io.keylane.protocol.format.StorageKeys;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the operator and the key of each due timer, and passes it to {@link KeyTimers}.
 *
 * <p>Thread ownership: the task's loop.
 */
public final class TimerDispatcher {
    private final KeyTimers timers;

    private final int keyGroupCount;
    private final Map<Integer, KeyedOperator> operatorsById = new HashMap<>();

    public TimerDispatcher(KeyTimers timers, int keyGroupCount) {
        this.timers = timers;

        this.keyGroupCount = keyGroupCount;
    }

    public void addOperator(KeyedOperator operator) {
        operatorsById.put(operator.id, operator);
    }

    /**
     * Returns false if the timer is deferred or ignored. That of another fragment's operator stays stored, and so does that of a removed
     * operator, which may be declared again.
     */
    public boolean dispatchTimer(int shard, byte[] timerKey) {
        StorageKeys.DecodedKey decoded = StorageKeys.decodeKey(timerKey);
        KeyedOperator operator = operatorsById.get(decoded.stateId());
        if (operator == null) {
            return false;
        }
        int keyHash = KeyGroups.hashKey(decoded.key(), 0, decoded.key().length);
        OperatorKey key = new OperatorKey(operator, decoded.key(), keyHash, keyGroupCount);
        return timers.submitTimer(key, timerKey, decoded);
    }
}
