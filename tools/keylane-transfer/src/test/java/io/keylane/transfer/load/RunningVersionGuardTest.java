package io.keylane.transfer.load;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.state.State;
import io.keylane.protocol.MissedInput;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import java.util.List;
import org.junit.jupiter.api.Test;

class RunningVersionGuardTest {
    private static final StateCatalog RUNNING = createCatalog("record(count:long)");

    private static final StateCatalog EXTENDED = createCatalog("record(count:long,limit:int)");

    private static StateCatalog createCatalog(String valueFormat) {
        return new StateCatalog(List.of(new StateSchema(
                "card", "profile", StateSchema.Kind.VALUE, "string", "", valueFormat, State.NO_EXPIRY, false)));
    }

    @Test
    void refusesFieldThatRunningWorkersWouldDiscard() {
        assertThatThrownBy(() -> RunningVersionGuard.checkCatalogs(RUNNING, EXTENDED, EXTENDED.schemas()))
                .hasMessageContainingAll("state='profile'", "Upgrade the job first");
    }

    /** Release 0.4.0 stored no start offsets. */
    @Test
    void comparesFormatsOfJobThatHasHadBackfill() {
        var backfill = new MissedInput.Backfill(List.of("replay"), "input", List.of(), true, null);
        StateCatalog running =
                RUNNING.mapSchemas(schema -> schema.withMissedInput(MissedInput.NONE.withBackfill(backfill)));

        assertThatCode(() -> RunningVersionGuard.checkCatalogs(running, running, RUNNING.schemas()))
                .doesNotThrowAnyException();
        assertThatThrownBy(() -> RunningVersionGuard.checkCatalogs(running, EXTENDED, EXTENDED.schemas()))
                .hasMessageContaining("Upgrade the job first");
    }

    @Test
    void refusesImportWithStateThatRunningWorkersLack() {
        var holds = new StateSchema("card", "holds", StateSchema.Kind.VALUE, "string", "", "long");
        var extended = new StateCatalog(List.of(EXTENDED.schemas().get(0), holds));
        var sameFields = new StateCatalog(List.of(RUNNING.schemas().get(0), holds));
        StateCatalog rolledBack = sameFields.withSchemas(RUNNING.schemas());

        assertThatThrownBy(() -> RunningVersionGuard.checkCatalogs(RUNNING, extended, extended.schemas()))
                .hasMessageContaining("state='profile'");
        assertThatThrownBy(() -> RunningVersionGuard.checkCatalogs(rolledBack, sameFields, sameFields.schemas()))
                .hasMessageContaining("have removed state='holds'");
        assertThatCode(() -> RunningVersionGuard.checkCatalogs(rolledBack, extended, RUNNING.schemas()))
                .doesNotThrowAnyException();
    }

    @Test
    void acceptsSameVersionAndOneThatRunningWorkersCannotRead() {
        for (StateCatalog imported : List.of(RUNNING, createCatalog("record(count:String)"))) {
            assertThatCode(() -> RunningVersionGuard.checkCatalogs(RUNNING, imported, imported.schemas()))
                    .doesNotThrowAnyException();
        }
    }

    @Test
    void acceptsSavepointIfItOrCommandHasRunningVersion() {
        assertThatCode(() -> {
                    RunningVersionGuard.checkCatalogs(EXTENDED, RUNNING, EXTENDED.schemas());
                    RunningVersionGuard.checkCatalogs(RUNNING, EXTENDED, RUNNING.schemas());
                    RunningVersionGuard.checkCatalogs(RUNNING, RUNNING, EXTENDED.schemas());
                })
                .doesNotThrowAnyException();
    }
}
