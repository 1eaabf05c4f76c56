package io.keylane.kafka.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;

class OffsetQueryTest {
    private static final Set<Integer> TWO_BROKERS = Set.of(1, 2);

    @Test
    void confirmsEpochOnlyIfOtherReplicasCannotHaveAcceptedWrites() {
        assertThat(OffsetQuery.isEpochConfirmed(3, TWO_BROKERS, TWO_BROKERS, 2)).isTrue();
        assertThat(OffsetQuery.isEpochConfirmed(5, TWO_BROKERS, TWO_BROKERS, 2)).isFalse();
        assertThat(OffsetQuery.isEpochConfirmed(5, TWO_BROKERS, Set.of(1, 2, 3, 4), 2))
                .isTrue();
    }

    @Test
    void acceptsAllInSyncReplicasIfOneSufficesForWrites() {
        assertThat(OffsetQuery.isEpochConfirmed(3, TWO_BROKERS, TWO_BROKERS, 1)).isTrue();
        assertThat(OffsetQuery.isEpochConfirmed(3, TWO_BROKERS, Set.of(1), 1)).isFalse();
    }
}
