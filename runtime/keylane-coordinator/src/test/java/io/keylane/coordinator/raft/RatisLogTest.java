package io.keylane.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
final class RatisLogTest {
    /** Small, so that a few commands cause snapshots and purges. */
    private static final RaftSettings SETTINGS = new RaftSettings(Duration.ofMillis(200), 40, 512);

    private enum Disk {
        OLD,
        EMPTY
    }

    /** What a power loss leaves of the writes that were not synced. */
    private enum TornWrite {
        HALF_ENTRY,
        GARBAGE,
        MISSING_FIRST_SECTOR,
        NEXT_SEGMENT_WITHOUT_RENAME,
        METADATA_FILES
    }

    /** Damage that leaves each remaining file valid for Ratis. */
    private enum Damage {
        SNAPSHOT_DIGEST,
        MISSING_SNAPSHOTS,
        LOG_ENDS_BEFORE_SNAPSHOT,
        MEMBER_NAME
    }

    @TempDir
    Path directory;

    private RaftCluster cluster;
    private String leader;
    private String follower;
    private String otherFollower;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new RaftCluster(directory, SETTINGS);
        cluster.startAll();
        cluster.commitCommands(5);
        cluster.waitForConvergence();
        findRoles();
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void electsNewLeaderWithAllCommands() throws IOException {
        List<String> committed = cluster.commitCommands(3);
        cluster.stopNode(leader);
        assertThat(cluster.commitCommands(3)).startsWith(committed.toArray(String[]::new));
        cluster.startNode(leader);
        assertThat(cluster.waitForConvergence()).containsAll(committed);
    }

    @Test
    void transfersLeadershipToNamedFollower() {
        List<String> committed = cluster.commitCommands(3);
        cluster.transferLeadership(leader, otherFollower);
        RaftCluster.waitUntil("the follower leads", () -> cluster.isLeader(otherFollower));
        assertThat(cluster.waitForConvergence()).containsAll(committed);
    }

    @Test
    void recoversFromSnapshotsAfterColdStart() throws IOException {
        List<String> committed = cluster.commitCommands(100);
        for (String name : RaftCluster.NAMES) {
            cluster.stopNode(name);
        }
        cluster.startAll();
        assertThat(cluster.waitForConvergence()).containsAll(committed);
        assertThat(cluster.getRestoredSnapshotCount(leader)).isPositive();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void mayLackCommitsOnlyAfterRestartOfMajority(int restartedCount) throws IOException {
        RaftCluster.waitUntil(
                "all nodes are verified", () -> RaftCluster.NAMES.stream().allMatch(cluster::isVerified));
        long formerTerm = cluster.getCurrentTerm(leader);
        List<String> names = List.of(leader, follower, otherFollower).subList(0, restartedCount);
        cluster.setDropRule((sender, receiver) -> true);
        for (String name : names) {
            cluster.stopNode(name);
            cluster.startNode(name);
        }
        RaftCluster.waitUntil("no node leads", () -> RaftCluster.NAMES.stream().noneMatch(cluster::isLeader));
        cluster.healNetwork();
        cluster.commitCommands(1);

        assertThat(cluster.mayLackCommitsAfter(formerTerm)).isEqualTo(restartedCount > 1);
    }

    @Test
    void electsNobodyInColdStartWithoutAllNodes() throws IOException {
        for (String name : RaftCluster.NAMES) {
            cluster.stopNode(name);
        }
        cluster.startNode(leader);
        cluster.startNode(follower);
        cluster.waitForVoteRequests(leader, 20);
        assertThat(cluster.isLeader(leader) || cluster.isLeader(follower)).isFalse();
        cluster.startNode(otherFollower);
        cluster.waitForConvergence();
    }

    @ParameterizedTest
    @CsvSource({"OLD,10", "EMPTY,10", "OLD,120", "EMPTY,120"})
    void repairsFollowerWhoseLogWentBackwardsUnderOneIdleLeader(Disk disk, int commandCount) throws IOException {
        saveDisk(follower);
        List<String> committed = cluster.commitCommands(commandCount);
        cluster.waitForConvergence();
        replaceDisk(follower, disk);
        cluster.startNode(follower);
        RaftCluster.waitUntil("the follower is verified", () -> cluster.isVerified(follower));

        // The repaired follower now carries each majority, also after another restart.
        cluster.stopNode(follower);
        cluster.startNode(follower);
        cluster.waitForConvergence();
        cluster.stopNode(otherFollower);
        assertThat(cluster.commitCommands(2)).containsAll(committed);
    }

    @ParameterizedTest
    @EnumSource(Disk.class)
    void keepsCommandsWhenRewoundNodeMeetsLaggingPeer(Disk disk) throws IOException {
        List<String> committed = commitThenRewindFollower(disk, true);
        cluster.waitForVoteRequests(otherFollower, 20);
        assertThat(cluster.isLeader(follower) || cluster.isLeader(otherFollower))
                .isFalse();
        assertThat(cluster.isVerified(follower)).isFalse();

        cluster.healNetwork();
        assertThat(cluster.waitForConvergence()).containsAll(committed);
    }

    @Test
    void losesCommandsWithoutRestartRule() throws IOException {
        List<String> committed = commitThenRewindFollower(Disk.OLD, false);
        cluster.stopNode(leader);
        assertThat(cluster.commitCommands(1))
                .doesNotContainAnyElementsOf(committed.subList(committed.size() - 10, committed.size()));
    }

    @Test
    void refusesEntriesFromFormerLeaderAfterForgettingVote() throws IOException {
        saveDisk(follower);
        cluster.isolateNode(leader);
        RaftCluster.waitUntil(
                "another node leads", () -> cluster.isLeader(follower) || cluster.isLeader(otherFollower));
        List<String> committed = cluster.commitCommands(3);
        replaceDisk(follower, Disk.OLD);
        cluster.isolateNode(otherFollower);
        cluster.startNode(follower);
        cluster.proposeCommand(leader, "conflict");
        cluster.waitForVoteRequests(leader, 20);
        assertThat(cluster.getApplied(leader)).doesNotContain("conflict");

        cluster.healNetwork();
        assertThat(cluster.waitForConvergence()).containsAll(committed);
    }

    @Test
    void truncatesUncommittedEntriesOfOldDisk() throws IOException {
        String rewound = leader;
        cluster.isolateNode(rewound);
        for (int index = 0; index < 3; index++) {
            cluster.proposeCommand(rewound, "uncommitted-" + index);
        }
        RaftCluster.waitUntil("the leader steps down", () -> !cluster.isLeader(rewound));
        cluster.commitCommands(8);
        cluster.healNetwork();
        cluster.stopNode(rewound);
        copyDirectory(cluster.getDirectory(rewound), directory.resolve("saved"));
        cluster.startNode(rewound);
        List<String> committed = cluster.waitForConvergence();
        replaceDisk(rewound, Disk.OLD);
        cluster.startNode(rewound);
        assertThat(cluster.waitForConvergence())
                .containsAll(committed)
                .noneMatch(command -> command.startsWith("uncommitted"));
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 120})
    void keepsCommandsWhenTwoDisksAreEmpty(int commandCount) throws IOException {
        List<String> committed = cluster.commitCommands(commandCount);
        cluster.isolateNode(leader);
        replaceDisk(follower, Disk.EMPTY);
        replaceDisk(otherFollower, Disk.EMPTY);
        cluster.startNode(follower);
        cluster.startNode(otherFollower);
        cluster.waitForVoteRequests(follower, 20);
        assertThat(cluster.isLeader(follower) || cluster.isLeader(otherFollower))
                .isFalse();

        RaftCluster.waitUntil("the leader steps down", () -> !cluster.isLeader(leader));
        cluster.healNetwork();
        assertThat(cluster.waitForConvergence()).containsAll(committed);
    }

    @ParameterizedTest
    @CsvSource({
        "log_\\d+-\\d+,0.0",
        "log_\\d+-\\d+,0.05",
        "log_\\d+-\\d+,0.5",
        "log_\\d+-\\d+,0.99",
        "snapshot\\.\\d+_\\d+,0.5",
        "raft-meta,0.9999"
    })
    void replacesCorruptLogByPeerCopy(String filePattern, double position) throws IOException {
        cluster.commitCommands(70);
        List<String> committed = cluster.waitForConvergence();
        cluster.stopNode(follower);
        try (Stream<Path> paths = Files.walk(cluster.getDirectory(follower))) {
            for (Path path : paths.filter(file -> file.getFileName().toString().matches(filePattern))
                    .toList()) {
                byte[] bytes = Files.readAllBytes(path);
                bytes[(int) (bytes.length * position)] ^= 0x55;
                Files.write(path, bytes);
            }
        }
        cluster.startNode(follower);
        assertThat(cluster.waitForConvergence()).containsAll(committed);
        try (Stream<Path> paths = Files.list(directory)) {
            assertThat(paths).anyMatch(path -> path.getFileName().toString().startsWith(follower + "-corrupt-"));
        }
    }

    @ParameterizedTest
    @EnumSource(TornWrite.class)
    void keepsCommandsAfterTornWriteOnAllNodes(TornWrite write) throws IOException {
        cluster.commitCommands(45);
        List<String> committed = cluster.waitForConvergence();
        for (String name : RaftCluster.NAMES) {
            cluster.stopNode(name);
            try (Stream<Path> paths = Files.walk(cluster.getDirectory(name))) {
                for (Path path : paths.toList()) {
                    tearFile(path, write);
                }
            }
        }
        cluster.startAll();
        assertThat(cluster.waitForConvergence()).containsAll(committed);
    }

    @ParameterizedTest
    @EnumSource(Damage.class)
    void leadsWithAllMembersAfterDamage(Damage damage) throws IOException {
        cluster.commitCommands(120);
        List<String> committed = cluster.waitForConvergence();
        findRoles();
        cluster.stopNode(follower);
        try (Stream<Path> paths = Files.walk(cluster.getDirectory(follower))) {
            damageFiles(paths.toList(), damage);
        }

        cluster.startNode(follower);
        cluster.waitForConvergence();
        RaftCluster.waitUntil("the damaged node leads", () -> {
            cluster.transferLeadership(cluster.waitForLeader(), follower);
            return cluster.isLeader(follower);
        });

        assertThat(cluster.waitForConvergence()).containsAll(committed);
    }

    private void damageFiles(List<Path> paths, Damage damage) throws IOException {
        List<Path> segments = paths.stream()
                .filter(path -> path.getFileName().toString().matches("log_.*"))
                .sorted(Comparator.comparingLong(
                        path -> Long.parseLong(path.getFileName().toString().replaceAll("^\\D+|-.*", ""))))
                .toList();
        for (Path path : paths) {
            String name = path.getFileName().toString();
            if (damage == Damage.SNAPSHOT_DIGEST && name.endsWith(".md5")) {
                Files.writeString(path, "!" + Files.readString(path).substring(1));
            } else if ((damage == Damage.MISSING_SNAPSHOTS && name.startsWith("snapshot."))
                    || (damage == Damage.LOG_ENDS_BEFORE_SNAPSHOT && segments.indexOf(path) > 0)) {
                Files.delete(path);
            } else if (damage == Damage.LOG_ENDS_BEFORE_SNAPSHOT && segments.indexOf(path) == 0) {
                Files.move(path, path.resolveSibling(name.replaceFirst("log_(\\d+)-.*", "log_inprogress_$1")));
            } else if (damage == Damage.MEMBER_NAME && name.equals("raft-meta.conf")) {
                String text = Files.readString(path, StandardCharsets.ISO_8859_1);
                assertThat(text).contains("\u0001" + otherFollower);
                Files.writeString(path, text.replace("\u0001" + otherFollower, "\u0001x"), StandardCharsets.ISO_8859_1);
            }
        }
    }

    /** The leader returns to its earlier log. One follower restarts on {@code followerLog}, or with its current one runs on. */
    @ParameterizedTest
    @CsvSource({"current,false", "earlier,false", "earlier,true", "empty,true"})
    void replacesLongerLogOfEarlierHistoryByThatOfPeers(String followerLog, boolean restartsThirdNode)
            throws IOException {
        cluster.commitCommands(30);
        cluster.recordHistory(1);
        for (String name : RaftCluster.NAMES) {
            cluster.stopNode(name);
            Files.move(cluster.getDirectory(name), directory.resolve("earlier-" + name));
        }
        cluster.startAll();
        List<String> committed = cluster.commitCommands(2);
        cluster.recordHistory(2);
        cluster.waitForConvergence();
        findRoles();

        restartOnLog(leader, "earlier");
        if (!followerLog.equals("current")) {
            restartOnLog(follower, followerLog);
        }
        if (restartsThirdNode) {
            cluster.stopNode(otherFollower);
            cluster.startNode(otherFollower);
        }
        cluster.reportStorageHistory(2);
        RaftCluster.waitUntil("the node has joined", () -> cluster.isVerified(leader));

        assertThat(cluster.waitForConvergence()).startsWith(committed.toArray(String[]::new));
        assertThat(directory)
                .isDirectoryContaining("glob:**/" + leader + "-other-history-*")
                .isDirectoryNotContaining("glob:**/" + otherFollower + "-other-history-*");
    }

    private void restartOnLog(String name, String log) throws IOException {
        cluster.stopNode(name);
        Files.move(cluster.getDirectory(name), directory.resolve("current-" + name));
        if (log.equals("earlier")) {
            Files.move(directory.resolve("earlier-" + name), cluster.getDirectory(name));
        }
        cluster.startNode(name);
    }

    @Test
    void keepsLogInPlaceWhenDiskIsFull() throws IOException {
        cluster.stopNode(follower);
        Files.createSymbolicLink(directory.resolve(follower + "-probe"), Path.of("/dev/full"));

        assertThatThrownBy(() -> cluster.startNode(follower)).hasMessageContaining("Cannot load the coordinator log");

        cluster.stopNode(follower);
        cluster.startNode(follower);
        cluster.waitForConvergence();
        assertThat(directory).isDirectoryNotContaining("glob:**-corrupt-*");
    }

    @Test
    void syncsInstalledSnapshot() throws IOException {
        cluster.commitCommands(120);
        findRoles();
        replaceDisk(follower, Disk.EMPTY);
        Path recordingFile = directory.resolve("recording.jfr");
        try (var recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            cluster.startNode(follower);
            cluster.waitForConvergence();
            recording.dump(recordingFile);
        }

        assertThat(RecordingFile.readAllEvents(recordingFile))
                .map(event -> String.valueOf(event.getString("path")))
                .anyMatch(path -> path.startsWith(cluster.getDirectory(follower).toString())
                        && path.matches(".*/sm/snapshot\\.\\d+_\\d+"));
    }

    @Test
    void commitsCommandOfSeveralMebibytes() {
        String command = "x".repeat(5 << 20);

        RaftCluster.waitUntil("the command is committed", () -> {
            String currentLeader = cluster.waitForLeader();
            cluster.proposeCommand(currentLeader, command);
            cluster.commitCommands(1);
            return cluster.getApplied(currentLeader).contains(command);
        });

        assertThat(cluster.waitForConvergence().contains(command)).isTrue();
    }

    private static void tearFile(Path path, TornWrite write) throws IOException {
        String name = path.getFileName().toString();
        if (write == TornWrite.METADATA_FILES && name.matches("raft-meta.*|snapshot.*")) {
            Files.write(path.resolveSibling(name + ".tmp"), new byte[3]);
            if (name.matches(".*\\.(conf|md5)")) {
                Files.write(path, new byte[0]);
            }
        } else if (name.startsWith("log_inprogress_")) {
            byte[] tail = new byte[2048];
            switch (write) {
                case HALF_ENTRY -> Arrays.fill(tail, 0, 50, (byte) 100);
                case GARBAGE -> Arrays.fill(tail, (byte) -1);
                case MISSING_FIRST_SECTOR -> Arrays.fill(tail, 512, 600, (byte) 100);
                case NEXT_SEGMENT_WITHOUT_RENAME -> Files.writeString(path.resolveSibling(name + "0"), "Ra?");
                case METADATA_FILES -> {}
            }
            Files.write(path, tail, StandardOpenOption.APPEND);
        }
    }

    @Test
    void commitsOverLossyNetwork() {
        cluster.setDropRule((sender, receiver) -> ThreadLocalRandom.current().nextInt(10) == 0);
        List<String> committed = cluster.commitCommands(60);
        cluster.healNetwork();
        assertThat(cluster.waitForConvergence()).containsAll(committed);
    }

    /** Commits without the other follower, rewinds the follower, and leaves these two connected only to each other. */
    private List<String> commitThenRewindFollower(Disk disk, boolean hasRestartRule) throws IOException {
        saveDisk(follower);
        cluster.isolateNode(otherFollower);
        List<String> committed = cluster.commitCommands(10);
        replaceDisk(follower, disk);
        cluster.isolateNode(leader);
        cluster.startNode(follower, hasRestartRule);
        return committed;
    }

    private void findRoles() {
        leader = cluster.waitForLeader();
        List<String> followers =
                RaftCluster.NAMES.stream().filter(name -> !name.equals(leader)).toList();
        follower = followers.get(0);
        otherFollower = followers.get(1);
    }

    private void saveDisk(String name) throws IOException {
        cluster.stopNode(name);
        copyDirectory(cluster.getDirectory(name), directory.resolve("saved"));
        cluster.startNode(name);
        cluster.waitForConvergence();
    }

    private void replaceDisk(String name, Disk disk) throws IOException {
        cluster.stopNode(name);
        FileUtils.deleteFully(cluster.getDirectory(name));
        if (disk == Disk.OLD) {
            copyDirectory(directory.resolve("saved"), cluster.getDirectory(name));
        }
    }

    private static void copyDirectory(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }
}
