package io.keylane.transfer.savepoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.StateCatalog;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ManifestChecksumTest {
    /** One JVM has one order of getters, so the keys of a map stand for them. */
    @Test
    void ignoresOrderOfProperties() throws IOException {
        assertThat(computeChecksum("a", "b"))
                .isEqualTo(computeChecksum("b", "a"))
                .isNotEqualTo(computeChecksum("a", "c"));
    }

    private static long computeChecksum(String... sources) throws IOException {
        Map<String, List<Integer>> counts = new LinkedHashMap<>();
        for (String source : sources) {
            counts.put(source, List.of(1));
        }
        return new SavepointManifest(
                        "job",
                        "instance",
                        CheckpointId.INITIAL,
                        0,
                        1,
                        List.of(),
                        StateCatalog.EMPTY,
                        new long[1],
                        new long[1],
                        null,
                        null,
                        counts,
                        null,
                        null,
                        null)
                .computeChecksum();
    }
}
