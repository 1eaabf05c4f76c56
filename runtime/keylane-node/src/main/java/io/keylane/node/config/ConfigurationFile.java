package io.keylane.node.config;

import io.keylane.node.PrivateFiles;
import io.keylane.node.StartupException;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.text.similarity.LevenshteinDistance;

/**
 * The settings of a UTF-8 properties file and of the command line. Loading checks every name and value, and throws
 * {@link StartupException} for the first invalid one. {@link CommonSettings} are always known.
 */
public final class ConfigurationFile implements Configuration {
    private final Map<String, Setting<?>> knownSettings = new TreeMap<>();
    private final Map<String, SettingAssignment> assignments = new HashMap<>();
    private final String sourceName;

    private ConfigurationFile(String sourceName, List<Setting<?>> roleSettings) {
        this.sourceName = sourceName;
        Stream.concat(CommonSettings.ALL.stream(), roleSettings.stream())
                .forEach(setting -> knownSettings.put(setting.name(), setting));
    }

    /**
     * Loads {@code file}, then applies {@code overrides} of the form {@code NAME=VALUE}.
     *
     * @param roleSettings the settings of all roles, since one file may serve them all
     */
    public static ConfigurationFile load(Path file, List<String> overrides, List<Setting<?>> roleSettings) {
        ConfigurationFile configuration = new ConfigurationFile(file.toString(), roleSettings);
        for (SettingAssignment assignment : SettingAssignment.readFile(file)) {
            SettingAssignment previous = configuration.assignments.get(assignment.name());
            if (previous != null) {
                throw new StartupException("%s: duplicate setting %s, first set at %s"
                        .formatted(assignment.origin(), assignment.name(), previous.origin()));
            }
            configuration.addAssignment(assignment);
        }
        return configuration.applyOverrides(overrides);
    }

    /** Like {@link #load}, without a file. Of two overrides with one name, the later one holds. */
    public static ConfigurationFile fromOverrides(List<String> overrides, List<Setting<?>> roleSettings) {
        return new ConfigurationFile("Command line", roleSettings).applyOverrides(overrides);
    }

    /** Writes a file from which {@link #load} reads {@code values}. Only its owner can read it. */
    public static void write(Path file, Map<String, String> values) throws IOException {
        Properties properties = new Properties();
        properties.putAll(values);
        StringWriter writer = new StringWriter();
        properties.store(writer, null);
        String text = writer.toString()
                .lines()
                .filter(line -> !line.startsWith("#"))
                .sorted()
                .collect(Collectors.joining("\n", "", "\n"));
        PrivateFiles.writeFile(file, text);
    }

    @Override
    public <T> T get(Setting<T> setting) {
        SettingAssignment assignment = assignments.get(setting.name());
        if (assignment != null) {
            return parseValue(setting, assignment);
        }
        String defaultText = setting.defaultText();
        if (defaultText == null) {
            throw new StartupException("%s: required setting %s is missing. %s"
                    .formatted(sourceName, setting.name(), setting.description()));
        }
        return setting.parser().apply(defaultText);
    }

    private ConfigurationFile applyOverrides(List<String> overrides) {
        overrides.forEach(override -> addAssignment(SettingAssignment.parseOverride(override)));
        return this;
    }

    private void addAssignment(SettingAssignment assignment) {
        Setting<?> setting = knownSettings.get(assignment.name());
        if (setting == null) {
            throw new StartupException("%s: unknown setting %s; the nearest valid name is %s"
                    .formatted(
                            assignment.origin(),
                            SettingAssignment.maskName(assignment.name()),
                            findNearestName(assignment.name())));
        }
        parseValue(setting, assignment);
        assignments.put(assignment.name(), assignment);
    }

    private String findNearestName(String name) {
        String lowerCaseName = name.toLowerCase(Locale.ROOT);
        // A name without its prefix, such as admin-port, is near the full name.
        return Collections.min(
                knownSettings.keySet(),
                Comparator.comparingInt(known -> known.endsWith("." + lowerCaseName)
                        ? 0
                        : LevenshteinDistance.getDefaultInstance().apply(lowerCaseName, known)));
    }

    @SuppressWarnings("unchecked") // T is Path where the value is one.
    private static <T> T parseValue(Setting<T> setting, SettingAssignment assignment) {
        try {
            T value = setting.parser().apply(assignment.text());
            return value instanceof Path path ? (T) assignment.baseDirectory().resolve(path) : value;
        } catch (IllegalArgumentException exception) {
            if (setting.isSecret()) {
                // The parser's exception may have a cause that quotes the value.
                throw new StartupException(
                        "%s: invalid %s: %s".formatted(assignment.origin(), setting.name(), exception.getMessage()));
            }
            throw new StartupException(
                    "%s: invalid %s=%s: %s"
                            .formatted(assignment.origin(), setting.name(), assignment.text(), exception.getMessage()),
                    exception);
        }
    }
}
