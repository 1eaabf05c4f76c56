package io.keylane.cli.command;

import io.keylane.node.config.Configuration;
import io.keylane.storage.object.ObjectStoreAccess;
import io.keylane.transfer.savepoint.OperatorKeys;
import io.keylane.transfer.savepoint.SavepointAccess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The option of each command that reads or writes the runs of a savepoint. */
final class SavepointAccessOption {
    @Option(
            names = "--encryption-key",
            paramLabel = "FILE",
            description =
                    "Has the key of savepoints, 32 bytes in Base64. Repeatable: the first encrypts, and each may decrypt.")
    List<Path> keyFiles = new ArrayList<>();

    SavepointAccess createAccess(Configuration configuration) throws IOException {
        return new SavepointAccess(
                ObjectStoreAccess.fromConfiguration(configuration), OperatorKeys.readFiles(keyFiles));
    }

    /** For a command that reads no run. */
    static SavepointAccess createAccessWithoutKeys(Configuration configuration) {
        return new SavepointAccess(ObjectStoreAccess.fromConfiguration(configuration), OperatorKeys.NONE);
    }
}
