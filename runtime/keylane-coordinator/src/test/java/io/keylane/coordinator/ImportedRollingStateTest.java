package io.keylane.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.leader.checkpoint.PinLeases;
import io.keylane.protocol.MissedInput;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.message.EditMessage.EditStatus;
import io.keylane.protocol.message.EditMessage.ImportPlan;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The input that a rolling state has missed in a job that an import or a restore has created. */
final class ImportedRollingStateTest {
    private static final long WATERMARK = 500;
    private static final MissedInput DECLARED_INPUT =
            new MissedInput(Long.MIN_VALUE, null, null, List.of(ScriptedWorker.SOURCE), List.of(1000L));

    private final ScriptedCluster cluster = new ScriptedCluster(1, 3);

    @Test
    void marksInputUpToWatermarkIfEarlierReleaseHasStoredState() {
        importState(MissedInput.NONE);

        assertThat(getMaxMissedTime(getPin().catalog())).isEqualTo(WATERMARK);
        assertThat(getMaxMissedTime(startWorker().assignment.catalog())).isEqualTo(WATERMARK);
        assertThat(getMaxMissedTime(cluster.getJob().storedCatalog())).isEqualTo(WATERMARK);
    }

    @Test
    void keepsStateOfThisReleaseComplete() {
        importState(DECLARED_INPUT);

        assertThat(getMaxMissedTime(startWorker().assignment.catalog())).isEqualTo(Long.MIN_VALUE);
    }

    private void importState(MissedInput stored) {
        startWorker();
        PinnedCheckpoint pin = getPin();
        long[] watermarks = new long[pin.keyGroupWatermarks().length];
        Arrays.fill(watermarks, WATERMARK);
        var plan = new ImportPlan(
                "restored",
                watermarks.length,
                pin.positions(),
                pin.catalog()
                        .mapSchemas(schema -> schema.missedInput() == null ? schema : schema.withMissedInput(stored)),
                true,
                null,
                pin.formerPartitionCounts(),
                0,
                List.of(),
                List.of(),
                null);
        assertThat(cluster.runImport(plan, watermarks).status()).isEqualTo(EditStatus.FINISHED);
    }

    private PinnedCheckpoint getPin() {
        return PinLeases.describeCheckpoint(cluster.getJob());
    }

    private ScriptedWorker startWorker() {
        ScriptedWorker worker = cluster.startWorker("worker-0");
        StateSchema first = worker.schemas.get(0);
        worker.schemas = List.of(
                first,
                new StateSchema(first.operator(), "features", StateSchema.Kind.VALUE, first.keyFormat(), "", "long")
                        .withMissedInput(DECLARED_INPUT));
        cluster.runForMillis(15_000);
        return worker;
    }

    private static long getMaxMissedTime(StateCatalog catalog) {
        return catalog.schemas().get(1).resolveMissedInput().maxEventTime();
    }
}
