package io.keylane.node.config;

import io.keylane.node.StartupException;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.regex.Pattern;

/**
 * One {@code name=value} pair that a user wrote.
 *
 * @param origin the file and line, or the command line, for error messages
 * @param baseDirectory the directory against which a relative path in {@code text} is resolved
 */
record SettingAssignment(String name, String text, String origin, Path baseDirectory) {
    private static final int MAX_FILE_BYTES = 1 << 20;
    private static final Pattern NAME = Pattern.compile("[\\p{L}\\d._-]*");
    private static final Pattern COMMENT = Pattern.compile("[ \\t\\f]*[#!].*", Pattern.DOTALL);

    /** Hides a text that is no name. It may be part of a secret value that lacks its separator or line continuation. */
    static String maskName(String text) {
        return NAME.matcher(text).matches() ? text : "(not shown)";
    }

    static SettingAssignment parseOverride(String override) {
        int separatorIndex = override.indexOf('=');
        if (separatorIndex < 0) {
            throw new StartupException(
                    "Command line: expected NAME=VALUE, but found '%s'".formatted(maskName(override)));
        }
        return new SettingAssignment(
                override.substring(0, separatorIndex).strip(),
                override.substring(separatorIndex + 1).strip(),
                "Command line",
                Path.of("").toAbsolutePath());
    }

    /** Reads a properties file. {@link Properties} parses each logical line, so that its line number is known. */
    static List<SettingAssignment> readFile(Path file) {
        List<String> lines = readText(file).replaceFirst("^\uFEFF", "").lines().toList();
        List<SettingAssignment> assignments = new ArrayList<>();
        int index = 0;
        while (index < lines.size()) {
            int firstIndex = index++;
            if (COMMENT.matcher(lines.get(firstIndex)).matches()) {
                continue;
            }
            while (index < lines.size() && isContinued(lines.get(index - 1))) {
                index++;
            }
            String origin = file + ":" + (firstIndex + 1);
            Properties properties = new Properties();
            try {
                properties.load(new StringReader(String.join("\n", lines.subList(firstIndex, index))));
            } catch (IOException | IllegalArgumentException exception) {
                throw new StartupException(origin + ": " + exception.getMessage(), exception);
            }
            for (String name : properties.stringPropertyNames()) {
                Path directory = file.toAbsolutePath().resolveSibling("");
                assignments.add(
                        new SettingAssignment(name, properties.getProperty(name).strip(), origin, directory));
            }
        }
        return assignments;
    }

    private static boolean isContinued(String line) {
        int backslashCount = 0;
        while (backslashCount < line.length() && line.charAt(line.length() - 1 - backslashCount) == '\\') {
            backslashCount++;
        }
        return backslashCount % 2 == 1;
    }

    private static String readText(Path file) {
        try {
            if (Files.size(file) > MAX_FILE_BYTES) {
                throw new StartupException("Configuration file %s exceeds %d bytes".formatted(file, MAX_FILE_BYTES));
            }
            return Files.readString(file);
        } catch (NoSuchFileException exception) {
            throw new StartupException("Configuration file %s does not exist".formatted(file), exception);
        } catch (CharacterCodingException exception) {
            throw new StartupException("Configuration file %s must be encoded as UTF-8".formatted(file), exception);
        } catch (IOException exception) {
            throw new StartupException("Cannot read configuration file %s: %s".formatted(file, exception), exception);
        }
    }
}
