package io.keylane.chaos.cluster;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Reads the TCP connections of a process from {@code /proc}. */
public final class Sockets {
    private static final int REMOTE_ADDRESS_COLUMN = 2;
    private static final int INODE_COLUMN = 9;

    private Sockets() {}

    /** Returns an identifier of each connection of {@code pid} to one of {@code remotePorts}. */
    public static Set<String> listConnections(long pid, List<Integer> remotePorts) throws IOException {
        Path directory = Path.of("/proc", Long.toString(pid));
        Set<String> sockets = new HashSet<>();
        for (Path table : List.of(directory.resolve("net/tcp"), directory.resolve("net/tcp6"))) {
            if (Files.exists(table)) {
                sockets.addAll(Files.readAllLines(table).stream()
                        .skip(1)
                        .map(line -> line.trim().split(" +", -1))
                        .filter(columns -> remotePorts.contains(
                                Integer.parseInt(columns[REMOTE_ADDRESS_COLUMN].replaceFirst(".*:", ""), 16)))
                        .map(columns -> "socket:[%s]".formatted(columns[INODE_COLUMN]))
                        .toList());
            }
        }
        sockets.retainAll(listOpenFiles(directory));
        return sockets;
    }

    private static Set<String> listOpenFiles(Path processDirectory) throws IOException {
        Set<String> targets = new HashSet<>();
        try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(processDirectory.resolve("fd"))) {
            for (Path descriptor : descriptors) {
                try {
                    targets.add(Files.readSymbolicLink(descriptor).toString());
                } catch (NoSuchFileException exception) {
                    // The process has closed the descriptor since the listing.
                }
            }
        }
        return targets;
    }
}
