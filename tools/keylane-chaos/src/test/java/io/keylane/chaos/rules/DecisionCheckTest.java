package io.keylane.chaos.rules;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.chaos.check.Violations;
import io.keylane.chaos.rules.RuledFraudJob.Decision;
import io.keylane.chaos.rules.RuledFraudJob.Request;
import java.util.List;
import org.junit.jupiter.api.Test;

class DecisionCheckTest {
    private static final Decision FIRST = new Decision(new Request(0, "a", "rule", 0), 1L, "");
    private static final Decision SECOND = new Decision(new Request(1, "a", "rule", 0), 1L, "");
    private static final Decision OTHER_CARD = new Decision(new Request(2, "b", "rule", 0), null, "");

    @Test
    void acceptsOtherOrderBetweenCards() {
        assertThat(isAccepted(OTHER_CARD, FIRST, SECOND)).isTrue();
    }

    @Test
    void reportsMissingRepeatedReorderedAndChangedDecisions() {
        assertThat(isAccepted(FIRST, SECOND)).isFalse();
        assertThat(isAccepted(FIRST, SECOND, OTHER_CARD, OTHER_CARD)).isFalse();
        assertThat(isAccepted(SECOND, FIRST, OTHER_CARD)).isFalse();
        assertThat(isAccepted(FIRST, new Decision(SECOND.request(), 2L, ""), OTHER_CARD))
                .isFalse();
    }

    private static boolean isAccepted(Decision... actual) {
        var violations = new Violations(example -> {});
        DecisionCheck.compareDecisions("Kafka", List.of(FIRST, SECOND, OTHER_CARD), List.of(actual), violations);
        return violations.isEmpty();
    }
}
