package io.keylane.files;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/**
 * Fences the former writer of a stream without a lock, so that a paused process delays no takeover.
 *
 * <p>A stream's directory always has exactly one entry: the owner's directory, with a random name. A writer reaches all
 * its files through that name, and a successor renames it. Each later call of the former owner therefore fails.
 */
final class StreamOwnership {
    private StreamOwnership() {}

    /** Returns the new owner's directory. It fails if another writer takes the stream at the same moment. */
    static Path takeOwnership(Path streamDirectory) throws IOException {
        if (!Files.exists(streamDirectory)) {
            createStream(streamDirectory);
        }

        Path ownerDirectory = streamDirectory.resolve(UUID.randomUUID().toString());
        DurableFiles.renameFile(findOwner(streamDirectory), ownerDirectory);
        DurableFiles.syncDirectory(streamDirectory);
        return ownerDirectory;
    }

    static Path findOwner(Path streamDirectory) throws IOException {
        List<Path> owners = DurableFiles.listDirectory(streamDirectory);
        if (owners.size() != 1) {
            throw new IOException("%s has %d entries, expected 1".formatted(streamDirectory, owners.size()));
        }
        return owners.get(0);
    }

    /** Of two concurrent calls one fails, because a rename never replaces a directory that has an entry. */
    private static void createStream(Path streamDirectory) throws IOException {
        Path temporaryDirectory = streamDirectory.resolveSibling("new-" + UUID.randomUUID());
        DurableFiles.createDirectories(temporaryDirectory.resolve("unowned"));
        DurableFiles.renameFile(temporaryDirectory, streamDirectory);
        DurableFiles.syncDirectory(streamDirectory.resolveSibling(""));
    }
}
