package io.keylane.engine.broadcast;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.broadcast.BroadcastSource;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceReader;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UpdateApplierTest {
    /** Partitions are in the byte order of names, and a sequence is in the numeric one. */
    private record Files(boolean isSequential) implements Source<String> {
        @Override
        public List<PartitionOffset> discoverPartitions() {
            return List.of(new PartitionOffset(0, "day-10", 0), new PartitionOffset(1, "day-9", 0));
        }

        @Override
        public SourceReader<String> openReader(List<PartitionOffset> partitions, Runnable wakeUp) {
            throw new AssertionError("The test emits the records");
        }
    }

    @ParameterizedTest
    @CsvSource({"true, day-10", "false, day-9"})
    void breaksTiesByOrderOfSequence(boolean isSequential, String expectedValue) {
        var files = new Files(isSequential);
        var table = new BroadcastTable("rules", BroadcastSource.UNLIMITED_HISTORY);
        var applier = new UpdateApplier<>(
                BroadcastSource.fromBounded(files, record -> "limit"), table, 2, () -> 0, new SimpleMeterRegistry());
        applier.addPartitions(files.discoverPartitions());

        applier.emitRecord(1, 0, "day-9");
        applier.emitRecord(0, 0, "day-10");
        applier.finishLoad();

        assertThat(table.readValue("limit", 0)).isEqualTo(expectedValue);
    }
}
