package io.keylane.benchmark.process;

import io.keylane.admin.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A new memory cgroup, v1 or v2. Its limit covers the page cache that its processes fill. */
public final class MemoryCgroup {
    private static final Path MOUNT_POINT = Path.of("/sys/fs/cgroup");

    private final Path directory;

    /** Creates a child of {@code parent}, or of this process's cgroup, so the limits of that cgroup still apply. */
    public MemoryCgroup(@Nullable Path parent, String name, long limitBytes) throws IOException {
        directory = Files.createDirectory((parent != null ? parent : findOwnCgroup()).resolve(name));
        try {
            if (Files.exists(directory.resolve("memory.limit_in_bytes"))) {
                writeValue("memory.limit_in_bytes", limitBytes);
                writeValue("memory.swappiness", 0);
            } else if (Files.exists(directory.resolve("memory.max"))) {
                writeValue("memory.max", limitBytes);
                if (Files.exists(directory.resolve("memory.swap.max"))) {
                    writeValue("memory.swap.max", 0);
                }
            } else {
                throw new IOException("the memory controller is not enabled for " + directory);
            }
        } catch (IOException exception) {
            deleteGroup();
            throw exception;
        }
    }

    /** The memory that the process has touched before stays charged to its previous cgroup. */
    public void addProcess(long pid) throws IOException {
        writeValue("cgroup.procs", pid);
    }

    /** Requires that the group's processes have ended. */
    public void deleteGroup() {
        if (!Polling.waitUntil(Duration.ofSeconds(10), () -> directory.toFile().delete())) {
            System.err.println("Cannot delete the cgroup " + directory);
        }
    }

    private void writeValue(String fileName, long value) throws IOException {
        Files.writeString(directory.resolve(fileName), Long.toString(value));
    }

    private static Path findOwnCgroup() throws IOException {
        Path unifiedGroup = MOUNT_POINT;
        for (String line : Files.readAllLines(Path.of("/proc/self/cgroup"))) {
            String[] fields = line.split(":", 3);
            if (fields[1].equals("memory")) {
                return Path.of(MOUNT_POINT.toString(), "memory", fields[2]);
            }
            if (fields[1].isEmpty()) {
                unifiedGroup = Path.of(MOUNT_POINT.toString(), fields[2]);
            }
        }
        return unifiedGroup;
    }
}
