package io.keylane.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.keylane.coordinator.leader.checkpoint.PinLeases;
import io.keylane.protocol.EpochSummary;
import io.keylane.protocol.MissedInput;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.message.EditMessage.EditStatus;
import io.keylane.protocol.message.EditMessage.ImportPlan;
import io.keylane.testsupport.KnownIssue;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The input that a rolling state has missed after an import, a restore or an upgrade from release 0.4.0. */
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

    /** That release has recorded neither a lowered watermark nor a source that was connected later. */
    @Test
    void marksInputUpToWatermarkIfEarlierReleaseHasStoredStateWithoutImport() {
        startWorker(MissedInput.NONE).summary = new EpochSummary(List.of(), WATERMARK, List.of(), null, null);
        cluster.runForMillis(15_000);

        assertThat(cluster.getJob().isImported()).isFalse();
        assertThat(getMaxMissedTime(getPin().catalog())).isEqualTo(WATERMARK);
        assertThat(getMaxMissedTime(startWorker().assignment.catalog())).isEqualTo(WATERMARK);
        assertThat(getMaxMissedTime(cluster.getJob().storedCatalog())).isEqualTo(WATERMARK);
    }

    /** That release has lowered the watermark to {@code WATERMARK}, after a record at {@code WATERMARK + 100} had expired. */
    @KnownIssue("lowered-2: release 0.4.0 has recorded no event time above a lowered watermark.")
    @Test
    void failsToMarkInputAboveWatermarkThatEarlierReleaseHasLowered() {
        importState(MissedInput.NONE);

        long maxMissedTime = getMaxMissedTime(startWorker().assignment.catalog());

        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() -> assertThat(maxMissedTime).isGreaterThanOrEqualTo(WATERMARK + 100));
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
        return startWorker(DECLARED_INPUT);
    }

    private ScriptedWorker startWorker(MissedInput declared) {
        ScriptedWorker worker = cluster.startWorker("worker-0");
        StateSchema first = worker.schemas.get(0);
        worker.schemas = List.of(
                first,
                new StateSchema(first.operator(), "features", StateSchema.Kind.VALUE, first.keyFormat(), "", "long")
                        .withMissedInput(declared));
        cluster.runForMillis(15_000);
        return worker;
    }

    private static long getMaxMissedTime(StateCatalog catalog) {
        return catalog.schemas().get(1).resolveMissedInput().maxEventTime();
    }
}
