package io.keylane.coordinator.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.KeyReport;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class KeyStatusTest {
    @ParameterizedTest
    @ValueSource(strings = {"long", "int"})
    void showsBytesOfKeyThatBuiltInFormatOfSameNameCannotRead(String keyFormat) {
        StateCatalog catalog = StateCatalog.EMPTY.withSchemas(
                List.of(new StateSchema("operator", "state", StateSchema.Kind.VALUE, keyFormat, "", "long")));
        var report = new KeyReport("operator", new byte[] {0x7f}, 1, 1, 0, false);

        assertThat(KeyStatus.fromReport(report, catalog, new int[1], "worker", true)
                        .key())
                .isEqualTo("7f");
    }
}
