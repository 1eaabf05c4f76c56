package io.keylane.files;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * One file of a source.
 *
 * @param format reads the file as its table's log specifies; null for the source's own format
 * @param version changes if the log gives the same bytes other rows; empty if the log does not alter them
 */
public record DataFile(Path path, @Nullable TableFormat format, String version) {
    DataFile(Path path) {
        this(path, null, "");
    }
}
