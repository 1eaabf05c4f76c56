package io.keylane.transfer.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.Placement;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.message.EditMessage.EditGrant;
import io.keylane.protocol.message.EditMessage.ImportPlan;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StateImporterTest {
    @ParameterizedTest(name = "keyGroupCount={0}, grantedId={1}, progress={2}")
    @CsvSource({
        "0,earlier,'',true",
        "0,own,'',false",
        "0,earlier,loaded,false",
        "2,earlier,'',false",
        "4,earlier,loaded,true"
    })
    void takesKeyGroupCountOnlyFromImportThatHasLoadedInput(
            int keyGroupCount, String grantedId, String progress, boolean isReplaced) {
        var plan = new ImportPlan("own", keyGroupCount, List.of(), StateCatalog.EMPTY, false, null, Map.of(), 0);
        var placement = new Placement(1, List.of(), new int[2 * Placement.REPLICA_COUNT], List.of());
        var grant = new EditGrant(1, grantedId, 1, CheckpointId.INITIAL, progress, StateCatalog.EMPTY, placement, 0);

        assertThat(StateImporter.mayHaveOtherKeyGroupCount(plan, grant)).isEqualTo(isReplaced);
    }
}
