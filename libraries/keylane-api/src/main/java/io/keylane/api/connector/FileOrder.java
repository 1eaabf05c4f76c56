package io.keylane.api.connector;

import java.io.File;
import java.nio.file.Path;
import java.util.Locale;
import java.util.regex.Pattern;

/** Orders paths by each of their names in turn, with numbers compared by value: {@code day-9} precedes {@code day-10}. */
public final class FileOrder {
    private static final Pattern NUMBER = Pattern.compile("0*([0-9]+)");

    private FileOrder() {}

    /** Returns a text that sorts like {@code file}, and that no other path has. A number follows its count of digits. */
    public static String createSortKey(Path file) {
        String names = file.toString().replace(File.separatorChar, '\0');
        return NUMBER.matcher(names)
                        .replaceAll(number -> String.format(
                                Locale.ROOT, "%03d%s", number.group(1).length(), number.group(1)))
                + "\0\0" + names;
    }
}
