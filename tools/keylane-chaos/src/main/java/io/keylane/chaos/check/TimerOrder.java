package io.keylane.chaos.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.chaos.check.ExpectedState.EntryId;
import io.keylane.protocol.format.KeyGroups;
import io.keylane.protocol.format.StorageKeys;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds absent timers that cannot have fired. Without late events, the timers of one operator and key group fire in
 * the order of their storage keys, so the fired ones precede all that are still set.
 */
final class TimerOrder {
    private record Scope(String operator, int keyGroup) {}

    private final int keyGroupCount;
    private final Map<Scope, byte[]> firstTimerKeys = new HashMap<>();

    TimerOrder(int keyGroupCount) {
        this.keyGroupCount = keyGroupCount;
    }

    void addExportedTimer(EntryId timer, long timeMillis) {
        firstTimerKeys.merge(
                getScope(timer),
                encodeTimer(timer, timeMillis),
                (first, second) -> Arrays.compareUnsigned(first, second) <= 0 ? first : second);
    }

    boolean followsExportedTimer(EntryId timer, long timeMillis) {
        byte[] firstTimerKey = firstTimerKeys.get(getScope(timer));
        return firstTimerKey != null && Arrays.compareUnsigned(firstTimerKey, encodeTimer(timer, timeMillis)) < 0;
    }

    private Scope getScope(EntryId timer) {
        return new Scope(timer.operator(), KeyGroups.getKeyGroup(timer.key().getBytes(UTF_8), keyGroupCount));
    }

    private static byte[] encodeTimer(EntryId timer, long timeMillis) {
        ByteWriter writer = new ByteWriter();
        // The state id is constant within an operator, so its value does not affect the order.
        StorageKeys.writeTimerPrefix(writer, timeMillis, 0, timer.key().getBytes(UTF_8));
        writer.writeUtf8(timer.mapKey());
        return writer.toByteArray();
    }
}
