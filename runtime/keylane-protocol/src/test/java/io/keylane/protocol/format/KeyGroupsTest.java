package io.keylane.protocol.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

class KeyGroupsTest {
    @Test
    void equalsHashOfKafkaPartitioner() {
        Random random = new Random(1);
        for (int length = 0; length < 500; length++) {
            byte[] padded = new byte[length + 5];
            random.nextBytes(padded);
            byte[] key = Arrays.copyOfRange(padded, 3, 3 + length);
            int expectedHash = Utils.toPositive(Utils.murmur2(key));
            assertThat(KeyGroups.hashKey(padded, 3, length)).isEqualTo(expectedHash);
            assertThat(KeyGroups.getKeyGroup(key, 1024) % 32).isEqualTo(expectedHash % 32);
        }
    }
}
