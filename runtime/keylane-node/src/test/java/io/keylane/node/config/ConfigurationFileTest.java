package io.keylane.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.node.StartupException;
import io.keylane.protocol.NodeEndpoint;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConfigurationFileTest {
    private static final Setting<Long> CACHE = new Setting<>(
            "storage.cache", "680MiB", "Memory | budget.", SettingParsers.createByteSizeParser("1MiB", "1TiB"));

    @TempDir
    Path directory;

    private Configuration loadText(String text, String... overrides) throws IOException {
        Path file = Files.writeString(directory.resolve("node.properties"), text);
        return ConfigurationFile.load(file, List.of(overrides), List.of(CACHE));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "node.zone=Zürich\nnode.port=7000\n",
                "\uFEFFnode.zone=Zürich\r\nnode.port=7000\r\n",
                "\uFEFF# comment\\\rnode.port=7000\rnode.zone=Zürich",
                "\n  \n\tnode.port : 7000  \n\n node.zone = Zürich\t\n",
                "node.port=70\\\n   00\n! comment\nnode.zone Z\\u00fcrich"
            })
    void readsFilesAsEditorsSaveThem(String text) throws IOException {
        Configuration configuration = loadText(text);
        assertThat(configuration.get(CommonSettings.ZONE)).isEqualTo("Zürich");
        assertThat(configuration.get(CommonSettings.PORT)).isEqualTo(7000);
        assertThat(configuration.get(CACHE)).isEqualTo(680L << 20);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "storage.cahce=1GiB | unknown setting storage.cahce; the nearest valid name is storage.cache",
                "zone=a | unknown setting zone; the nearest valid name is node.zone",
                "node.name=b | duplicate setting node.name, first set at",
                "storage.cache=128MB | invalid storage.cache=128MB: the unit may be decimal or binary; write 128MiB",
                "storage.cache=2g | invalid storage.cache=2g: the unit may be decimal or binary; write 2GiB",
                "storage.cache=128 | invalid storage.cache=128: expected a size with unit B, KiB",
                "storage.cache=1KiB | invalid storage.cache=1KiB: expected a value from 1MiB to 1TiB",
                "storage.cache=99999999999TiB | invalid storage.cache=99999999999TiB: expected a value that fits",
                "node.port=70000 | invalid node.port=70000: expected an integer from 0 to 65535",
                "cluster.tls=yes | invalid cluster.tls=yes: expected true or false, or auto",
                "cluster.coordinators=h:1 | invalid cluster.coordinators=h:1: expected name@host:port",
                "cluster.coordinators=a@h:1,a@h:2 | invalid cluster.coordinators=a@h:1,a@h:2: expected distinct names"
            })
    void namesFileLineAndConstraint(String line, String expectedMessage) {
        assertThatThrownBy(() -> loadText("node.name=a\n\n" + line))
                .isInstanceOf(StartupException.class)
                .hasMessageContaining("node.properties:3: " + expectedMessage);
    }

    @Test
    void refusesOtherEncodings() throws IOException {
        Path file = Files.writeString(directory.resolve("utf16"), "node.name=a", StandardCharsets.UTF_16);
        assertThatThrownBy(() -> ConfigurationFile.load(file, List.of(), List.of()))
                .hasMessageContaining("UTF-8");
    }

    @Test
    void resolvesPathsAgainstTheirSource() throws IOException {
        Configuration configuration =
                loadText("node.data-directory=data\ncluster.security-directory=a", "cluster.security-directory=b");
        assertThat(configuration.get(CommonSettings.DATA_DIRECTORY)).isEqualTo(directory.resolve("data"));
        assertThat(configuration.get(CommonSettings.SECURITY_DIRECTORY))
                .isEqualTo(Path.of("b").toAbsolutePath());
        assertThatThrownBy(() -> configuration.get(CommonSettings.PORT))
                .hasMessageContaining("required setting node.port is missing");
    }

    @Test
    void readsWrittenValuesUnchanged() throws IOException {
        String value = "[\"a\\\"b\", \"#ü=\n:\"]\\";
        Path file = directory.resolve("written");
        ConfigurationFile.write(file, Map.of("node.zone", value));
        assertThat(ConfigurationFile.load(file, List.of(), List.of()).get(CommonSettings.ZONE))
                .isEqualTo(value);
    }

    @Test
    void requiresTlsBeyondLoopback() throws IOException {
        assertThat(CommonSettings.isTlsEnabled(loadText(""))).isFalse();
        Configuration wildcard = loadText("node.bind-host=0.0.0.0");
        assertThat(CommonSettings.isTlsEnabled(wildcard)).isTrue();
        assertThatThrownBy(() -> CommonSettings.getAdvertisedHost(wildcard))
                .hasMessageContaining("node.advertised-host is required");
        assertThatThrownBy(() -> CommonSettings.isTlsEnabled(loadText("node.bind-host=0.0.0.0", "cluster.tls=false")))
                .hasMessageContaining("cluster.tls=false requires a loopback address");
    }

    @Test
    void parsesQuantitiesAndEndpoints() {
        assertThat(SettingParsers.parseByteSize("1.5 GiB")).isEqualTo(3L << 29);
        assertThat(SettingParsers.parseByteSize("128Mi")).isEqualTo(128L << 20);
        assertThat(SettingParsers.parseDuration("0.25s")).isEqualTo(Duration.ofMillis(250));
        assertThatThrownBy(() -> SettingParsers.parseDuration("100")).hasMessageContaining("unit");
        assertThat(SettingParsers.parseEndpoints("a@localhost:1, b@[::1]:2"))
                .containsExactly(new NodeEndpoint("a", "localhost", 1), new NodeEndpoint("b", "::1", 2));
    }

    @Test
    void rendersReferenceTable() {
        assertThat(SettingsTable.renderMarkdown(List.of(CACHE, CommonSettings.NODE_NAME)))
                .contains("| `storage.cache` | `680MiB` | Memory \\| budget. |\n", "| `node.name` | required |");
    }
}
