package io.keylane.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
    /** A full disk has no block for another file. */
    @Test
    void raisesFormatVersionWithinExistingFiles(@TempDir Path directory) throws IOException {
        String formerIdentity =
                DataDirectory.appendChecksum("format-version=3\ncluster-id=cluster\nnode-name=node\nrole=storage\n");
        for (String name : DataDirectory.IDENTITY_COPIES) {
            Files.createLink(
                    directory.resolve(name + ".link"), Files.writeString(directory.resolve(name), formerIdentity));
        }

        DataDirectory.open(directory, "cluster", "storage", "node").close();

        for (String name : DataDirectory.IDENTITY_COPIES) {
            assertThat(directory.resolve(name + ".link"))
                    .hasSameBinaryContentAs(directory.resolve(name))
                    .content()
                    .isEqualTo(DataDirectory.appendChecksum(
                            "format-version=4\ncluster-id=cluster\nnode-name=node\nrole=storage\n"));
        }
    }
}
