package io.keylane.transfer.savepoint;

import io.keylane.admin.Polling;
import io.keylane.admin.ProgressReporter;
import io.keylane.node.PrivateFiles;
import io.keylane.node.StartupException;
import io.keylane.node.admin.AdminJson;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * One process's membership in the group that shares a savepoint or restore. The group is a directory on a shared file
 * system, in which each member keeps changing a file. The leader is the command that creates or restores the savepoint, and
 * deletes the directory when it has succeeded. Nothing depends on the machines' clocks. Thread-safe.
 */
final class TransferGroup implements Closeable {
    static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(200);

    private static final Duration MEMBER_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration JOIN_TIMEOUT = Duration.ofMinutes(10);
    private static final String GROUP_PREFIX = "transfer-";
    private static final String MEMBER_PREFIX = "member-";
    private static final String LEADER_NAME = MEMBER_PREFIX + "leader";
    private static final String PLAN_FILE_NAME = "plan.json";
    private static final String SUCCESS_FILE_NAME = "last-success";

    private record Heartbeat(String content, long firstSeenNanos) {}

    private final Path directory;
    private final String memberName;
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
    private final Map<String, Heartbeat> heartbeatsByMember = new HashMap<>();

    private TransferGroup(Path directory, String memberName) throws IOException {
        this.directory = directory;
        this.memberName = memberName;
        Files.createFile(directory.resolve(memberName));
        var unused = executor.scheduleWithFixedDelay(
                this::writeHeartbeat, 0, HEARTBEAT_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    }

    static TransferGroup createGroup(Path workDirectory, TransferPlan plan) throws IOException {
        Path directory = workDirectory.resolve(GROUP_PREFIX + UUID.randomUUID());
        if (directory
                .toAbsolutePath()
                .normalize()
                .startsWith(Path.of(plan.address()).normalize())) {
            throw new StartupException("--work-directory=%s must be outside the savepoint".formatted(workDirectory));
        }
        PrivateFiles.createDirectory(directory);
        writeJson(directory.resolve(PLAN_FILE_NAME), plan);
        return new TransferGroup(directory, LEADER_NAME);
    }

    static Optional<String> readLastSuccess(Path workDirectory) throws IOException {
        return readFile(workDirectory.resolve(SUCCESS_FILE_NAME));
    }

    /** Waits for a group whose leader is running. Returns none if a transfer has succeeded after {@code earlierSuccess}. */
    static Optional<TransferGroup> joinGroup(Path workDirectory, Optional<String> earlierSuccess) throws IOException {
        ProgressReporter progress = new ProgressReporter("Assisting");
        Map<Path, String> firstHeartbeats = new HashMap<>();
        for (long startNanos = System.nanoTime(); System.nanoTime() - startNanos < JOIN_TIMEOUT.toNanos(); ) {
            for (Path directory : listFiles(workDirectory, GROUP_PREFIX)) {
                String heartbeat = readFile(directory.resolve(LEADER_NAME)).orElse(null);
                if (heartbeat != null
                        && !heartbeat.equals(firstHeartbeats.computeIfAbsent(directory, key -> heartbeat))) {
                    try {
                        return Optional.of(new TransferGroup(directory, MEMBER_PREFIX + UUID.randomUUID()));
                    } catch (NoSuchFileException finished) {
                        return Optional.empty();
                    }
                }
            }
            if (!readLastSuccess(workDirectory).equals(earlierSuccess)) {
                return Optional.empty();
            }
            progress.recordWait("a savepoint command with --work-directory=" + workDirectory);
            Polling.sleepFor(HEARTBEAT_INTERVAL);
        }
        throw new StartupException("No savepoint command with --work-directory=%s ran within %d s"
                .formatted(workDirectory, JOIN_TIMEOUT.toSeconds()));
    }

    Path getDirectory() {
        return directory;
    }

    String getMemberName() {
        return memberName;
    }

    void writePlan(TransferPlan plan) throws IOException {
        writeJson(directory.resolve(PLAN_FILE_NAME), plan);
    }

    /** Returns no plan once the leader has ended. */
    Optional<TransferPlan> readPlan() throws IOException {
        Optional<String> text = readFile(directory.resolve(PLAN_FILE_NAME));
        return text.isPresent() && hasLeader()
                ? Optional.of(AdminJson.MAPPER.readValue(text.get(), TransferPlan.class))
                : Optional.empty();
    }

    boolean hasLeader() throws IOException {
        return isAlive(LEADER_NAME);
    }

    /** Returns the names in the same order for all members. */
    List<String> listLiveMembers() throws IOException {
        List<String> names = new ArrayList<>();
        for (Path file : listFiles(directory, MEMBER_PREFIX)) {
            if (isAlive(file.getFileName().toString())) {
                names.add(file.getFileName().toString());
            }
        }
        return names;
    }

    private synchronized boolean isAlive(String name) throws IOException {
        String content = readFile(directory.resolve(name)).orElse(null);
        if (content == null) {
            return false;
        }
        Heartbeat heartbeat = heartbeatsByMember.merge(
                name,
                new Heartbeat(content, System.nanoTime()),
                (old, next) -> old.content.equals(content) ? old : next);
        return name.equals(memberName) || System.nanoTime() - heartbeat.firstSeenNanos < MEMBER_TIMEOUT.toNanos();
    }

    /** For the leader. The rename keeps the other members from adding files during the deletion. */
    void finishTransfer() throws IOException {
        Path target = directory.resolveSibling("finished-" + directory.getFileName());
        PrivateFiles.deleteRecursively(Files.move(directory, target, StandardCopyOption.ATOMIC_MOVE));
        PrivateFiles.writeFile(directory.resolveSibling(SUCCESS_FILE_NAME), directory.getFileName() + "\n");
    }

    boolean isFinished() {
        return Files.notExists(directory);
    }

    private void writeHeartbeat() {
        try {
            Files.writeString(directory.resolve(memberName), UUID.randomUUID().toString(), StandardOpenOption.WRITE);
        } catch (IOException exception) {
            // The group has ended, or else the others take over this member's shards after MEMBER_TIMEOUT.
        }
    }

    static void writeJson(Path file, Object value) throws IOException {
        PrivateFiles.writeFile(file, AdminJson.MAPPER.writeValueAsString(value));
    }

    static Optional<String> readFile(Path file) throws IOException {
        try {
            return Optional.of(Files.readString(file));
        } catch (NoSuchFileException exception) {
            return Optional.empty();
        }
    }

    /** Returns the sorted files whose names start with {@code prefix}, or none if {@code directory} is missing. */
    static List<Path> listFiles(Path directory, String prefix) throws IOException {
        List<Path> files = new ArrayList<>();
        try (var entries = Files.newDirectoryStream(directory, prefix + "*")) {
            entries.forEach(files::add);
        } catch (NoSuchFileException exception) {
            return List.of();
        }
        Collections.sort(files);
        return List.copyOf(files);
    }

    @Override
    public void close() throws IOException {
        executor.shutdown();
        Files.deleteIfExists(directory.resolve(memberName));
    }
}
