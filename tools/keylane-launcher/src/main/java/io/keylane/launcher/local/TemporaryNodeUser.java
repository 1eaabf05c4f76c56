package io.keylane.launcher.local;

import io.keylane.launcher.process.ProcessIdentity;
import io.keylane.node.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * One command's use of a cluster's temporary nodes, which the last user ends. It is a file that names the command's
 * process, so a killed command does not count. Both methods require the directory's lock.
 */
final class TemporaryNodeUser {
    private final Path usersDirectory;
    private final Path file;

    TemporaryNodeUser(ClusterDirectory directory) {
        usersDirectory = directory.getRoot().resolve("tmp").resolve("node-users");
        file = usersDirectory.resolve(ProcessHandle.current().pid() + "_" + UUID.randomUUID());
    }

    void registerUser() throws IOException {
        PrivateFiles.createDirectory(usersDirectory);
        Files.writeString(
                file,
                ProcessIdentity.identifyProcess(ProcessHandle.current().pid()).startTime());
    }

    /** Returns whether no other user remains. */
    boolean unregisterUser() throws IOException {
        Files.deleteIfExists(file);
        if (Files.notExists(usersDirectory)) {
            return true;
        }
        boolean isLast = true;
        try (Stream<Path> files = Files.list(usersDirectory)) {
            for (Path other : files.toList()) {
                String name = other.getFileName().toString();
                if (name.matches("\\d{1,10}_.*")
                        && isAlive(Long.parseLong(name.substring(0, name.indexOf('_'))), other)) {
                    isLast = false;
                } else {
                    Files.delete(other);
                }
            }
        }
        return isLast;
    }

    private static boolean isAlive(long pid, Path userFile) throws IOException {
        return new ProcessIdentity(pid, Files.readString(userFile)).isAlive();
    }
}
