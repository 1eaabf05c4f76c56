package io.keylane.engine.flow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.keylane.testsupport.KnownIssue;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdmissionTokenRingTest {
    /** Three minutes at the default interval, with a checkpoint per 100 ms and up to three of them per use. */
    private static final int MAX_USE_COUNT = 600;

    @Test
    void endsWithinThreeMinutesForEightyTasks() {
        int taskCount = 80;

        List<Long> limits = collectLimits(taskCount);

        assertThat(limits).hasSizeLessThan(MAX_USE_COUNT).isSorted();
        assertThat(limits.subList(0, 4 * taskCount)).containsOnly(1L);
    }

    @Test
    void endsWithinThreeMinutesForFiveHundredTasks() {
        int taskCount = 500;

        List<Long> limits = collectLimits(taskCount);

        assertThat(limits).hasSizeLessThan(MAX_USE_COUNT).isSorted();
        assertThat(limits.subList(0, taskCount)).containsOnly(1L);
    }

    @KnownIssue("Each task gets the token once at the lowest limit, one after another.")
    @Test
    void failsToEndWithinThreeMinutesForThousandTasks() {
        int useCount = collectLimits(1000).size();

        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() -> assertThat(useCount).isLessThan(MAX_USE_COUNT));
    }

    /** Returns the limit of each use of the token, if all tasks have only cheap records. */
    private static List<Long> collectLimits(int taskCount) {
        AdmissionTokenRing ring = new AdmissionTokenRing(0, 1, taskCount);
        List<AdmissionTokenRing.Participant> participants = Stream.generate(() -> ring.createParticipant(() -> {}))
                .limit(taskCount)
                .toList();
        ring.start(List.of());
        List<Long> limits = new ArrayList<>();
        for (long epoch = 1; ring.isLimiting(); epoch++) {
            for (AdmissionTokenRing.Participant participant : participants) {
                long limit = participant.requestAdmission(epoch);
                if (limit > 0) {
                    limits.add(limit);
                    participant.recordAdmission(limit);
                }
            }
            ring.completeCheckpoint(epoch, epoch + 1);
        }
        return limits;
    }
}
