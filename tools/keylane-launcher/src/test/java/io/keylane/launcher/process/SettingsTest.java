package io.keylane.launcher.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.node.config.SettingsTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class SettingsTest {
    private static final Path REFERENCE_FILE = Path.of("../../docs/reference/configuration.md");
    private static final String MARKER = "<!-- SettingsTest generates the rest of this page. -->\n";

    @Test
    void referenceListsEverySetting() throws IOException {
        String page = Files.readString(REFERENCE_FILE);
        StringBuilder expectedPage = new StringBuilder(page.substring(0, page.indexOf(MARKER)) + MARKER);
        Settings.getSections().forEach((heading, settings) -> expectedPage
                .append("\n## ")
                .append(heading)
                .append("\n\n")
                .append(SettingsTable.renderMarkdown(settings)));
        if (Boolean.getBoolean("keylane.update-docs")) {
            Files.writeString(REFERENCE_FILE, expectedPage);
        }
        assertThat(Files.readString(REFERENCE_FILE))
                .as("Update with: mvn -pl :keylane-launcher -am test -Dtest=SettingsTest -Dkeylane.update-docs=true")
                .isEqualTo(expectedPage.toString());
    }
}
