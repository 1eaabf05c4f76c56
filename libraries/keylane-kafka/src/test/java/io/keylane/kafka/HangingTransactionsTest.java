package io.keylane.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.connector.ConnectorException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HangingTransactionsTest {
    private static final long PRODUCER_ID = 7;
    private static final int OWNER_EPOCH = 35;
    private static final TopicPartition PROGRESS = new TopicPartition("progress", 0);
    private static final TopicPartition OUTPUT = new TopicPartition("output", 3);

    @ParameterizedTest(name = "{0}")
    @CsvSource({"no marker, 33, true", "no progress record, 33, false", "marker only in the progress topic, 34, false"})
    void refusesLastTransactionWithoutMarker(String description, int progressEpoch, boolean isProgressOpen) {
        assertThatThrownBy(() -> checkPartitions(createState(progressEpoch, isProgressOpen), createState(33, true)))
                .as(description)
                .isInstanceOf(ConnectorException.class)
                .hasMessageContaining("output-3");
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({"ended, 34, false", "older and committed, 20, true", "of a later owner, 35, true"})
    void acceptsOtherTransactions(String description, int outputEpoch, boolean isOutputOpen) {
        assertThatNoException()
                .as(description)
                .isThrownBy(() -> checkPartitions(createState(34, false), createState(outputEpoch, isOutputOpen)));
    }

    private static void checkPartitions(ProducerState progress, ProducerState output) {
        HangingTransactions.checkPartitions("stream", OWNER_EPOCH, Map.of(PROGRESS, progress, OUTPUT, output));
    }

    private static ProducerState createState(int epoch, boolean isOpen) {
        return new ProducerState(
                PRODUCER_ID, epoch, 0, 0, OptionalInt.of(2), isOpen ? OptionalLong.of(100) : OptionalLong.empty());
    }

    @Test
    void acceptsTransientFindingOnlyAfterThreeCleanChecks() {
        Iterator<Boolean> findings =
                List.of(true, false, false, true, false, false, false).iterator();

        HangingTransactions.repeatUntilStable(() -> throwIf(findings.next()), 0);

        assertThat(findings).isExhausted();
    }

    @Test
    void reportsPersistentFinding() {
        assertThatThrownBy(() -> HangingTransactions.repeatUntilStable(() -> throwIf(true), 0))
                .hasMessage("open");
    }

    private static void throwIf(boolean isOpen) {
        if (isOpen) {
            throw new ConnectorException("open");
        }
    }
}
