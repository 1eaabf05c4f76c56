package io.keylane.transfer.state;

import static io.keylane.transfer.state.TestExports.createCatalog;
import static io.keylane.transfer.state.TestExports.createCheckpoint;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.JobGraph;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.ValueState;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.JobWatermarks;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.format.Entries;
import io.keylane.protocol.format.StorageKeys;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExportedExpiryTest {
    @ParameterizedTest(name = "commandTtlMillis={0}")
    @ValueSource(longs = {1000, 2000, 5000})
    void exportsExpiryOfCheckpointWithAnyTtlOfCommand(long commandTtlMillis) throws IOException {
        StateCatalog catalog = createCatalog(createJob(1000)).withSchemas(StateSchema.describeGraph(createJob(2000)));
        var key = new ByteWriter();
        StorageKeys.writeStatePrefix(key, 1, Serializers.LONG.toBytes(7L));
        byte[] value = Serializers.LONG.toBytes(0L);
        var page = new ByteWriter();
        Entries.writeKey(page, key.getArray(), 0, key.getSize());
        Entries.writeCell(
                page,
                value,
                0,
                value.length,
                catalog.schemas().get(1).resolveTtlHistory().toCellExpiry(1999));
        var watermarks = new JobWatermarks(List.of(), new long[1], EventTimeState.INITIAL);
        var output = new ByteArrayOutputStream();

        new KeyGroupExport(createCheckpoint(catalog, watermarks), createJob(commandTtlMillis), List.of())
                .writeKeyGroup(0, (range, visitor) -> visitor.visitPage(0, page.toByteArray(), true), output);

        assertThat(output.toString(UTF_8)).contains("\"expiry\":1999}");
    }

    private static JobGraph createJob(long ttlMillis) {
        return TestExports.createJob(
                ValueState.declare("time", Serializers.LONG).withTtl(Duration.ofMillis(ttlMillis), time -> time));
    }
}
