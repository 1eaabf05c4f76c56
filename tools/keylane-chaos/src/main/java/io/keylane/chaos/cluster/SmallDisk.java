package io.keylane.chaos.cluster;

import io.keylane.launcher.local.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * A file system of limited size, which needs no privileges: a child process mounts it in its own user namespace, and others
 * reach it through that process's root. It ends with that process's standard input.
 */
public final class SmallDisk implements AutoCloseable {
    private static final int SIZE_MEBIBYTES = 2048;

    /** What happens while a node uses the disk. */
    public interface DiskAction {
        void runAction(SmallDisk disk) throws IOException;
    }

    private final Process owner;
    private final Path root;

    private SmallDisk(Path mountPoint) throws IOException {
        String script = "mount -t tmpfs -o size=%dm none \"$0\" && echo mounted && exec cat".formatted(SIZE_MEBIBYTES);
        String path = Files.createDirectories(mountPoint).toRealPath().toString();
        owner = new ProcessBuilder("unshare", "--map-root-user", "--mount", "sh", "-c", script, path)
                .redirectErrorStream(true)
                .start();
        String response = owner.inputReader().readLine();
        if (!"mounted".equals(response)) {
            throw new IOException("Cannot mount a tmpfs in a user namespace: " + response);
        }
        root = Path.of("/proc", Long.toString(owner.pid()), "root", path);
    }

    /** Restarts the node with {@code directory} on a small disk, runs {@code action}, and restarts it with the files moved back. */
    public static void runOnSmallDisk(SystemUnderTest system, String nodeName, Path directory, DiskAction action)
            throws IOException {
        try (SmallDisk disk =
                new SmallDisk(system.getCommands().getOutputDirectory().resolve("disk"))) {
            Path movedDirectory = disk.root.resolve(nodeName);
            system.killNodes(List.of(nodeName));
            DataDirectories.copyDirectory(directory, movedDirectory);
            ClusterDirectory.deleteRecursively(directory);
            Files.createSymbolicLink(directory, movedDirectory);
            system.startNode(nodeName);
            action.runAction(disk);
            system.killNodes(List.of(nodeName));
            Files.delete(directory);
            DataDirectories.copyDirectory(movedDirectory, directory);
            system.startNode(nodeName);
        }
    }

    /** Writes a file that takes all free space. */
    public void fillDisk() throws IOException {
        try (var output = Files.newOutputStream(root.resolve("filler"))) {
            byte[] page = new byte[4096];
            while (true) {
                output.write(page);
            }
        } catch (IOException exception) {
            if (Files.size(root.resolve("filler")) == 0) {
                throw exception;
            }
        }
    }

    @Override
    public void close() {
        owner.destroyForcibly();
    }
}
