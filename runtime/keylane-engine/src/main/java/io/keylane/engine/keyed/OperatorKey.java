package io.keylane.engine.keyed;

import io.keylane.protocol.KeyReport;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One key of one operator. */
public final class OperatorKey {
    final KeyedOperator operator;
    final byte[] bytes;
    final int shard;
    private final int hash;

    /** {@code keyHash} is the result of {@code KeyGroups.hashKey}. */
    public OperatorKey(KeyedOperator operator, byte[] bytes, int keyHash, int keyGroupCount) {
        this.operator = operator;
        this.bytes = bytes;
        shard = keyHash % keyGroupCount;
        // The keys of a task agree in keyHash % keyGroupCount, so the low bits need mixing.
        hash = (keyHash + operator.id) * 0x9e3779b1;
    }

    public int getKeyGroup() {
        return shard;
    }

    KeyReport createReport(long recordsPerSecond, int queueLength, long drainMillis, boolean isSlow) {
        return new KeyReport(operator.operation.name(), bytes, recordsPerSecond, queueLength, drainMillis, isSlow);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof OperatorKey key && operator == key.operator && Arrays.equals(bytes, key.bytes);
    }

    @Override
    public int hashCode() {
        return hash;
    }
}
