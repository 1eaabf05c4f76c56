package io.keylane.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

final class RestartGuardTest {
    private final RestartGuard guard = new RestartGuard(List.of("a", "b"));

    @Test
    void permitsOnlyLeaderOfHighestTermAfterBothAnswers() {
        guard.recordLogEnd("a", new RestartGuard.LogEnd(3, 3, 10, 0, false));
        assertThat(guard.permitsLeader("a", 3)).isFalse();
        guard.recordLogEnd("b", new RestartGuard.LogEnd(4, 3, 8, 0, false));
        assertThat(guard.permitsLeader("a", 3)).isFalse();
        assertThat(guard.permitsLeader("a", 4)).isTrue();
    }

    @Test
    void requiresEntriesThatLeaderMayHaveCountedBeforeRestart() {
        guard.recordLogEnd("a", new RestartGuard.LogEnd(3, 3, 10, 0, false));
        guard.recordLogEnd("b", new RestartGuard.LogEnd(3, 3, 8, 0, false));
        guard.recordMatch(3, TermIndex.valueOf(3, 9));
        guard.recordMatch(4, TermIndex.valueOf(3, 10));
        assertThat(guard.isVerified()).isFalse();
        guard.recordMatch(3, TermIndex.valueOf(3, 10));
        assertThat(guard.isVerified()).isTrue();
    }

    @Test
    void isOutvotedOnlyByMostStorageNodes() {
        guard.setHistoryId(2);
        guard.recordLogEnd("a", new RestartGuard.LogEnd(9, 9, 90, 1, false));
        guard.recordLogEnd("b", new RestartGuard.LogEnd(9, 9, 90, 1, false));
        guard.recordStorageHistory("storage-0", 1);
        assertThat(guard.isOutvoted()).isFalse();

        guard.recordStorageHistory("storage-1", 1);
        guard.recordStorageHistory("storage-2", 2);
        assertThat(guard.isOutvoted()).isTrue();

        guard.recordStorageHistory("storage-3", 2);
        assertThat(guard.isOutvoted()).isFalse();
    }

    @Test
    void asksBothPeersAgainUntilAllLogsHaveOneHistory() {
        guard.recordLogEnd("a", new RestartGuard.LogEnd(9, 9, 90, 1, false));
        guard.recordLogEnd("b", new RestartGuard.LogEnd(3, 3, 8, 2, false));
        assertThat(guard.getUnansweredPeers()).containsExactly("a", "b");
        assertThat(guard.permitsLeader("a", 9)).isFalse();

        guard.recordLogEnd("a", new RestartGuard.LogEnd(0, 0, -1, 0, false));
        assertThat(guard.permitsLeader("a", 3)).isTrue();

        guard.setHistoryId(1);
        assertThat(guard.getUnansweredPeers()).containsExactly("a", "b");
    }

    @Test
    void permitsLeaderAmongThreeVerifiedOfFourPeers() {
        var guardOfFive = new RestartGuard(List.of("a", "b", "c", "d"));
        guardOfFive.recordLogEnd("a", new RestartGuard.LogEnd(3, 3, 10, 0, true));
        guardOfFive.recordLogEnd("b", new RestartGuard.LogEnd(3, 3, 10, 0, true));
        guardOfFive.recordLogEnd("c", new RestartGuard.LogEnd(3, 3, 10, 0, false));
        assertThat(guardOfFive.permitsLeader("a", 3)).isFalse();
        assertThat(guardOfFive.getPeersToQuery()).containsExactly("c", "d");

        guardOfFive.recordLogEnd("c", new RestartGuard.LogEnd(3, 3, 10, 0, true));
        assertThat(guardOfFive.permitsLeader("a", 3)).isTrue();
        assertThat(guardOfFive.permitsLeader("a", 2)).isFalse();
        // That leader may still count a forgotten acknowledgment of an entry that no other peer has.
        assertThat(guardOfFive.permitsLeader("d", 3)).isFalse();
    }
}
