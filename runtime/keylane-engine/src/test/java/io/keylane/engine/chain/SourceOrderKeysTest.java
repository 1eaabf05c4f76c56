package io.keylane.engine.chain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.engine.keyed.RecordLocation;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SourceOrderKeysTest {
    @Test
    void sortsOriginsLikeSignedOffsets() {
        assertThat(LongStream.of(Long.MIN_VALUE, -257, -256, -1, 0, 1, 255, 256, Long.MAX_VALUE)
                        .mapToObj(offset -> {
                            ByteWriter writer = new ByteWriter();
                            SourceOrderKeys.writePath(writer, 0, 0, offset);
                            return writer.toByteArray();
                        }))
                .isSortedAccordingTo(Arrays::compareUnsigned);
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, Integer.MAX_VALUE})
    void refusesPartitionThatNoRecordCanCarry(int partition) {
        assertThatThrownBy(() -> RecordLocation.encodePartition(0, 1, partition))
                .isInstanceOf(ConnectorException.class)
                .hasMessageContaining("partition=" + partition);
    }
}
