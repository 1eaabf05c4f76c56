package io.keylane.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Execution(ExecutionMode.CONCURRENT)
final class FiveCoordinatorsTest {
    private static final List<String> NAMES = List.of("a", "b", "c", "d", "e");

    @TempDir
    Path directory;

    private RaftCluster cluster;
    private String leader;
    private List<String> followers;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new RaftCluster(directory, new RaftSettings(Duration.ofMillis(200), 40, 512), NAMES);
        cluster.startAll();
        cluster.waitForConvergence();
        leader = cluster.waitForLeader();
        followers = NAMES.stream().filter(name -> !name.equals(leader)).toList();
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({"true,false", "true,true", "false,true"})
    void commitsWhileOneIsDownAndAnotherRestarts(boolean restartsLeader, boolean losesDisk) throws IOException {
        cluster.stopNode(followers.get(0));
        cluster.commitCommands(3);
        String restartedName = restartsLeader ? leader : followers.get(1);
        cluster.stopNode(restartedName);
        List<String> committed = cluster.commitCommands(3);
        if (losesDisk) {
            FileUtils.deleteFully(cluster.getDirectory(restartedName));
        }
        cluster.startNode(restartedName);
        RaftCluster.waitUntil("the restarted node is verified", () -> cluster.isVerified(restartedName));

        // Each majority now includes the restarted node.
        cluster.stopNode(cluster.isLeader(restartedName) ? followers.get(2) : cluster.waitForLeader());
        assertThat(cluster.commitCommands(3)).startsWith(committed.toArray(String[]::new));
    }

    @Test
    void keepsCommandsWhenEmptyNodeMeetsTwoLaggingPeers() throws IOException {
        List<String> laggingNames = followers.subList(0, 2);
        cluster.setDropRule((sender, receiver) -> laggingNames.contains(sender) != laggingNames.contains(receiver));
        List<String> committed = cluster.commitCommands(5);
        String emptyName = followers.get(2);
        cluster.stopNode(emptyName);
        FileUtils.deleteFully(cluster.getDirectory(emptyName));
        List<String> side = followers.subList(0, 3);
        cluster.setDropRule((sender, receiver) -> side.contains(sender) != side.contains(receiver));
        cluster.startNode(emptyName);
        cluster.waitForVoteRequests(laggingNames.get(0), 60);
        assertThat(side).noneMatch(cluster::isLeader);
        assertThat(cluster.isVerified(emptyName)).isFalse();

        cluster.healNetwork();
        assertThat(cluster.waitForConvergence()).containsAll(committed);
    }
}
