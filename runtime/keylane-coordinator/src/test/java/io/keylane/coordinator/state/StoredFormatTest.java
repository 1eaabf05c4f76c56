package io.keylane.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.keylane.protocol.testing.RecordedLayout;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

final class StoredFormatTest {
    private static final ObjectMapper JSON = new ObjectMapper();

    @Test
    void keepsRecordedLayout() throws IOException {
        SortedSet<String> layout = StoredFormat.COMMAND.describeLayout();
        layout.addAll(StoredFormat.SNAPSHOT.describeLayout());
        RecordedLayout.assertCompatible("stored-layout.txt", layout);
    }

    @Test
    void readsVersion2AndWritesVersionThatItsReleaseRefuses() {
        var command = new Command("job", 7, new Change.DeleteJob());
        byte[] bytes = command.toBytes();
        assertThat(bytes[0]).isEqualTo((byte) 6);

        bytes[0] = 2;
        assertThat(Command.fromBytes(bytes)).isEqualTo(command);
    }

    /** Release 0.1.0 wrote the file: one value of each stored type, as bytes and as JSON. */
    @ParameterizedTest(name = "{0}")
    @CsvFileSource(
            resources = "/version-1-values.tsv",
            delimiter = '\t',
            quoteCharacter = '\'',
            maxCharsPerColumn = 65_536)
    void readsEachFieldOfVersion1(String typeName, String base64, String expectedJson) throws Exception {
        byte[] bytes = Base64.getDecoder().decode(base64);
        if (typeName.equals("Snapshot")) {
            assertFields(migrateValue(StoredFormat.SNAPSHOT, bytes), JSON.readTree(expectedJson));
        } else {
            Command command = migrateValue(StoredFormat.COMMAND, bytes);
            assertThat(command.change().getClass().getSimpleName()).isEqualTo(typeName);
            assertFields(command, JSON.readTree(expectedJson));
        }
    }

    private static <T> T migrateValue(StoredFormat<T> format, byte[] bytes) {
        return format.decodeValue(format.encodeValue(format.decodeValue(bytes)));
    }

    /** Ignores the components that {@code expected} lacks, which were added after version 1. */
    private static void assertFields(Object actual, JsonNode expected) throws Exception {
        if (actual instanceof Record) {
            assertThat(expected.isObject()).isTrue();
            for (Map.Entry<String, JsonNode> field : expected.properties()) {
                String componentName = field.getKey().equals("lifecycle") ? "storedLifecycle" : field.getKey();
                assertFields(actual.getClass().getMethod(componentName).invoke(actual), field.getValue());
            }
        } else if (actual instanceof List<?> elements) {
            assertThat(elements).hasSize(expected.size());
            for (int index = 0; index < elements.size(); index++) {
                assertFields(elements.get(index), expected.get(index));
            }
        } else {
            assertThat(JSON.writeValueAsString(actual)).isEqualTo(expected.toString());
        }
    }
}
