package io.keylane.chaos.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A file system of limited size, which needs no privileges: a child process mounts it in its own user namespace, and others
 * reach it through that process's root. It ends with that process's standard input.
 */
public final class SmallDisk implements AutoCloseable {
    private final Process owner;
    private final Path root;

    public SmallDisk(Path mountPoint, int mebibytes) throws IOException {
        String script = "mount -t tmpfs -o size=%dm none \"$0\" && echo mounted && exec cat".formatted(mebibytes);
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

    public Path getRoot() {
        return root;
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
