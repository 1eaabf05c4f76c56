package io.keylane.transfer.savepoint;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.keylane.node.PrivateFiles;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the writers of earlier commands, such as a paused assistant, from adding run files to a savepoint's directory.
 *
 * <p>A writer creates its partial file, and then checks the fence. The holder of the lock changes the fence, by storing a key or the
 * manifest, and then unlinks the partial files that it excludes. So an excluded writer either fails the check, or cannot rename its file.
 */
final class CreationFence {
    /** Has the wrapped key until the manifest does, so that a repeated command can keep the runs. */
    static final String KEY_FILE_NAME = "wrapped-key";

    private CreationFence() {}

    /** Returns the key of the last command that began the savepoint, or null. */
    static @Nullable String readWrappedKey(Path directory) throws IOException {
        try {
            return Files.readString(directory.resolve(KEY_FILE_NAME), ISO_8859_1);
        } catch (NoSuchFileException unencrypted) {
            return null;
        }
    }

    /** Excludes the writers with another key. Requires the lock for writing. */
    static void storeKey(Path directory, DataKey key) throws IOException {
        String wrappedKey = key.wrappedKey();
        if (wrappedKey == null) {
            Files.deleteIfExists(directory.resolve(KEY_FILE_NAME));
        } else if (!wrappedKey.equals(readWrappedKey(directory))) {
            // An equal key needs no write, which would fail on a disk that outdated runs have filled.
            PrivateFiles.writeFile(directory.resolve(KEY_FILE_NAME), wrappedKey);
        }
        try (DirectoryStream<Path> files =
                Files.newDirectoryStream(directory, file -> RunFile.isPartialFileOfOtherKey(file, key))) {
            for (Path file : files) {
                Files.deleteIfExists(file);
            }
        }
    }

    /** Deletes the new {@code partialFile}, and fails, if its savepoint is complete or has another key than {@code key}. */
    static void checkFence(Path partialFile, DataKey key) throws IOException {
        if (!Objects.equals(readWrappedKey(partialFile.resolveSibling("")), key.wrappedKey())
                || Files.exists(partialFile.resolveSibling(SavepointManifest.FILE_NAME))) {
            Files.deleteIfExists(partialFile);
            throw new NoSuchFileException(partialFile.toString(), null, "Another command has taken over the savepoint");
        }
    }
}
