package io.keylane.benchmark.process;

import io.keylane.admin.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A new memory cgroup, v1 or v2. Its limit covers the page cache that its processes fill. */
public final class MemoryCgroup {
    private static final Path MOUNT_POINT = Path.of("/sys/fs/cgroup");

    private final Path directory;
    private final boolean isVersion1;

    /** Creates a child of {@code parent}, or of this process's cgroup, so the limits of that cgroup still apply. */
    public MemoryCgroup(@Nullable Path parent, String name, long limitBytes) throws IOException {
        directory = Files.createDirectory((parent != null ? parent : findOwnCgroup()).resolve(name));
        isVersion1 = Files.exists(directory.resolve("memory.limit_in_bytes"));
        try {
            if (isVersion1) {
                writeValue("memory.swappiness", 0);
            } else if (Files.exists(directory.resolve("memory.max"))) {

                if (Files.exists(directory.resolve("memory.swap.max"))) {
                    writeValue("memory.swap.max", 0);
                }
            } else {
                throw new IOException("the memory controller is not enabled for " + directory);
            }
            setLimit(limitBytes);
        } catch (IOException exception) {
            deleteGroup();
            throw exception;
        }
    }

    public void setLimit(long limitBytes) throws IOException {
        writeValue(isVersion1 ? "memory.limit_in_bytes" : "memory.max", limitBytes);
    }

    /** Returns a command that runs {@code command} in this group, so that a JVM sizes itself by the limit. */
    public List<String> wrapCommand(List<String> command) {
        Stream<String> prefix = Stream.of(
                "bash",
                "-c",
                "echo $$ >\"$0\" && exec \"$@\"",
                directory.resolve("cgroup.procs").toString());
        return Stream.concat(prefix, command.stream()).toList();
    }

    /** Returns the memory of the group without its page cache. */
    public long readUnreclaimableBytes() throws IOException {
        String usage = Files.readString(directory.resolve(isVersion1 ? "memory.usage_in_bytes" : "memory.current"));
        return Long.parseLong(usage.strip())
                - Files.readAllLines(directory.resolve("memory.stat")).stream()
                        .filter(line -> line.startsWith(isVersion1 ? "cache " : "file "))
                        .mapToLong(line -> Long.parseLong(line.substring(line.indexOf(' ') + 1)))
                        .sum();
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
