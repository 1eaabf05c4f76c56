package io.keylane.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class KnownLeadsTest {
    private static final CheckpointId COMMON = new CheckpointId(1, 5);
    private static final ShardCommits LOGGED = new ShardCommits(COMMON, new int[] {0, 4, 1});

    @Test
    void detectsDirectiveOfLostCheckpointBelowHighestEpoch() {
        assertThat(new KnownLeads(COMMON, 5, List.of()).isAfter(LOGGED)).isFalse();
        assertThat(new KnownLeads(new CheckpointId(1, 4), 9, List.of()).isAfter(LOGGED))
                .isFalse();
        assertThat(new KnownLeads(COMMON, 6, List.of()).isAfter(LOGGED)).isTrue();
    }

    @Test
    void detectsShardThatReadFloorHasCommitted() {
        assertThat(createLeads(1).isAfter(LOGGED)).isFalse();
        assertThat(createLeads(2).isAfter(LOGGED)).isTrue();
    }

    private static KnownLeads createLeads(int shard) {
        return new KnownLeads(COMMON, 0, List.of(new KnownLeads.ShardCommit(shard, new CheckpointId(1, 7))));
    }
}
