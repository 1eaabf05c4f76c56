package io.keylane.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class VoteTallyTest {
    private final Map<String, Long> incarnations = new HashMap<>();
    private final VoteTally tally = new VoteTally(3);

    @Test
    void completesNoMajorityWithVoteOfRestartedVoter() throws IOException {
        assertThat(countVote(1, "a")).isTrue();
        incarnations.put("a", 1L);
        assertThat(countVote(1, "b")).isFalse();
        assertThat(countVote(1, "c")).isTrue();
    }

    @Test
    void countsVotesOfCurrentTermOnly() throws IOException {
        assertThat(countVote(1, "a")).isTrue();
        assertThat(countVote(2, "b")).isTrue();
        assertThat(countVote(1, "c")).isFalse();
        incarnations.put("b", 1L);
        assertThat(countVote(2, "d")).isFalse();
    }

    @Test
    void completesNoMajorityWithDelayedVoteOfRestartedVoter() throws IOException {
        assertThat(countVote(1, "a")).isTrue();
        assertThat(tally.tryCountVote(1, "b", 0, (name, incarnation) -> !name.equals("b")))
                .isFalse();
        assertThat(countVote(1, "b")).isTrue();
    }

    private boolean countVote(long term, String voterName) throws IOException {
        return tally.tryCountVote(
                term,
                voterName,
                incarnations.getOrDefault(voterName, 0L),
                (name, incarnation) -> incarnations.getOrDefault(name, 0L) == incarnation);
    }
}
