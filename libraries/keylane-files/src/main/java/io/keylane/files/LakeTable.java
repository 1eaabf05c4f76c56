package io.keylane.files;

import io.keylane.api.connector.ConnectorException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A directory whose metadata, and not its listing, determines which files and rows are current. */
public interface LakeTable {
    /**
     * Returns the current files of {@code scope}, which is the table's directory or a path below it.
     *
     * @throws ConnectorException unless these files give exactly the current rows
     */
    List<DataFile> listFiles(Path scope) throws IOException;

    static ConnectorException createRefusal(String formatName, Path directory, String cause) {
        return new ConnectorException("Cannot read the %s table %s: %s. Export the table to plain files, and read those"
                .formatted(formatName, directory, cause));
    }
}
