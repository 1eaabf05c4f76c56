package io.keylane.node.config;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Renders the settings reference from the definitions that the nodes use. */
public final class SettingsTable {
    private SettingsTable() {}

    /** Returns a Markdown table with one row per setting. */
    public static String renderMarkdown(List<Setting<?>> settings) {
        StringBuilder table = new StringBuilder("| Setting | Default | Description |\n|---|---|---|\n");
        for (Setting<?> setting : settings) {
            table.append(
                    Stream.of("`" + setting.name() + "`", formatDefault(setting.defaultText()), setting.description())
                            .map(cell -> cell.replace("|", "\\|"))
                            .collect(Collectors.joining(" | ", "| ", " |\n")));
        }
        return table.toString();
    }

    private static String formatDefault(@Nullable String defaultText) {
        if (defaultText == null) {
            return "required";
        }
        return defaultText.isEmpty() ? "empty" : "`" + defaultText + "`";
    }
}
