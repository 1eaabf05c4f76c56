package io.keylane.launcher.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.keylane.launcher.process.Role;
import io.keylane.node.security.ClusterCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CopiedClusterTest {
    /** Expected to fail: the copy equals a directory that was restored from a backup after the loss of its original. */
    @Test
    void listsOriginalThatWasMovedAfterCopy(@TempDir Path parent) throws IOException {
        Path original = parent.toRealPath().resolve("original");
        String securityDirectory =
                createCluster(original, List.of()).getSecurityDirectory().toString();
        ClusterDirectory copy = createCluster(original.resolveSibling("copy"), List.of(original.toString()));
        assertThat(copy.listOriginalsSince(securityDirectory)).containsExactly(original);

        Files.move(original, original.resolveSibling("moved"));

        List<Path> originals = copy.listOriginalsSince(securityDirectory);
        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() -> assertThat(originals).isNotEmpty());
    }

    private static ClusterDirectory createCluster(Path root, List<String> formerDirectories) throws IOException {
        var directory = new ClusterDirectory(root);
        Files.createDirectories(directory.getSecurityDirectory());
        Files.writeString(directory.getSecurityDirectory().resolve(ClusterCredentials.CLUSTER_ID_FILE), "cluster");
        var node = new LocalNode(
                "worker-0",
                Role.WORKER,
                0,
                "",
                List.of(),
                root.resolve("worker-0").toString(),
                "",
                List.of());
        directory.writeManifest(new ClusterManifest(
                ClusterManifest.FORMAT_VERSION,
                0,
                root.toString(),
                List.of(),
                Map.of(),
                List.of(node),
                formerDirectories));
        return directory;
    }
}
