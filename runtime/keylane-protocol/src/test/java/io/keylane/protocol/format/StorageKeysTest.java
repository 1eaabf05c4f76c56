package io.keylane.protocol.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.serialization.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StorageKeysTest {
    private static final long[] ASCENDING_TIMES = {Long.MIN_VALUE, -256, -1, 0, 1, 255, 256, 1L << 40, Long.MAX_VALUE};

    private static byte[] encodeState(int stateId, String key, String mapKey) {
        ByteWriter writer = new ByteWriter();
        StorageKeys.writeStatePrefix(writer, stateId, key.getBytes(StandardCharsets.UTF_8));
        writer.writeUtf8(mapKey);
        return writer.toByteArray();
    }

    private static byte[] encodeTimer(long timeMillis) {
        ByteWriter writer = new ByteWriter();
        StorageKeys.writeTimerPrefix(writer, timeMillis, 200, new byte[] {-1});
        writer.writeUtf8("t");
        return writer.toByteArray();
    }

    @Test
    void separatesTimersAtUpperBoundAndSortsThemBeforeState() {
        for (long boundTime : ASCENDING_TIMES) {
            byte[] bound = StorageKeys.getTimerUpperBound(boundTime);
            assertThat(Arrays.compareUnsigned(bound, encodeState(0, "", ""))).isNegative();
            for (long time : ASCENDING_TIMES) {
                assertThat(Arrays.compareUnsigned(encodeTimer(time), bound) < 0).isEqualTo(time <= boundTime);
            }
        }
    }

    @Test
    void decodesTimers() {
        for (long time : ASCENDING_TIMES) {
            assertThat(StorageKeys.getTimerTime(encodeTimer(time))).isEqualTo(time);
            assertThat(StorageKeys.decodeKey(encodeTimer(time)))
                    .usingRecursiveComparison()
                    .isEqualTo(new StorageKeys.DecodedKey(true, time, 200, new byte[] {-1}, new byte[] {'t'}));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 126, 127, 255, 100_000})
    void distinguishesKeysWithEqualConcatenations(int stateId) {
        assertThat(encodeState(stateId, "a", "bc")).isNotEqualTo(encodeState(stateId, "ab", "c"));
        assertThat(StorageKeys.decodeKey(encodeState(stateId, "a", "bc")))
                .usingRecursiveComparison()
                .isEqualTo(new StorageKeys.DecodedKey(false, 0, stateId, new byte[] {'a'}, new byte[] {'b', 'c'}));
    }
}
