package io.keylane.node.config;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PathSettingTest {
    @ParameterizedTest
    @ValueSource(strings = {"node.data-directory", "cluster.security-directory"})
    void refusesUri(String name) {
        assertThatThrownBy(() -> ConfigurationFile.fromOverrides(List.of(name + "=s3://bucket/x"), CommonSettings.ALL))
                .hasMessageContainingAll(name, "unsupported scheme s3");
    }
}
