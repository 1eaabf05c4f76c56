package io.keylane.kafka.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TruncationCheckTest {
    private static final List<Integer> ALL_REPLICAS = List.of(1, 2, 3);

    private long maxLagMillis = 30_000;
    private final TruncationCheck check = new TruncationCheck(() -> 2, brokerId -> maxLagMillis);

    @Test
    void waitsForInSyncReplicaThatMayHaveFurtherRecords() {
        assertThat(checkLeader(1, ALL_REPLICAS, Map.of(1, 10L, 2, 10L), 0)).isFalse();
        assertThat(checkLeader(1, ALL_REPLICAS, Map.of(1, 10L, 3, 11L), 1)).isFalse();
        assertThat(checkLeader(1, ALL_REPLICAS, Map.of(1, 10L, 3, 10L), 2)).isTrue();
    }

    @Test
    void acceptsUnreachableReplicaThatStaysInSync() {
        assertThat(checkLeader(1, ALL_REPLICAS, Map.of(1, 10L, 2, 10L), 0)).isFalse();
        assertThat(checkLeader(1, ALL_REPLICAS, Map.of(1, 10L, 2, 10L), 45_000)).isTrue();
    }

    @Test
    void waitsForUnreachableReplicaAsLongAsLeaderToleratesItsLag() {
        maxLagMillis = 120_000;

        assertThat(checkLeader(1, ALL_REPLICAS, Map.of(1, 10L, 2, 10L), 0)).isFalse();
        assertThat(checkLeader(1, ALL_REPLICAS, Map.of(1, 10L, 2, 10L), 179_999))
                .isFalse();
        assertThat(checkLeader(1, ALL_REPLICAS, Map.of(1, 10L, 2, 10L), 180_000))
                .isTrue();
    }

    @Test
    void waitsBelowMinInSyncReplicasOnlyAfterElection() {
        assertThat(checkLeader(0, List.of(1), Map.of(1, 10L), 0)).isTrue();
        assertThat(checkLeader(1, List.of(1, 2), Map.of(1, 10L, 2, 10L), 0)).isTrue();
        assertThat(checkLeader(1, List.of(1), Map.of(1, 10L), 0)).isTrue();
        assertThat(checkLeader(2, List.of(1), Map.of(1, 10L), 0)).isFalse();
        assertThat(checkLeader(2, List.of(1), Map.of(1, 10L), 45_000)).isFalse();
    }

    private boolean checkLeader(
            int leaderEpoch, List<Integer> inSyncReplicas, Map<Integer, Long> endOffsets, long nowMillis) {
        return check.checkPartition(
                0, new ClusterView.Partition(1, leaderEpoch, ALL_REPLICAS, inSyncReplicas), endOffsets, nowMillis);
    }
}
