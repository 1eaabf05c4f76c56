package io.keylane.engine.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.testing.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MailboxTest {
    private static final Duration INTERVAL = Duration.ofMillis(10);
    private static final Duration STEP = Duration.ofMillis(1);

    private final SimulatedCluster cluster = new SimulatedCluster(1);
    private final Mailbox mailbox = new Mailbox(cluster.startNode("worker").createLoop("task"), INTERVAL.toNanos());
    private final List<Integer> results = new ArrayList<>();

    @Test
    void holdsEvenUrgentActionsUntilStart() {
        addAction(1, true);
        assertThat(results).isEmpty();

        mailbox.start();
        cluster.runFor(STEP);
        assertThat(results).containsExactly(1);
    }

    @Test
    void wakesIdleLoopAtOnceAndBatchesLaterActionsUnlessUrgent() {
        mailbox.start();
        cluster.runFor(INTERVAL);
        addAction(1, false);
        addAction(2, false);
        assertThat(results).containsExactly(1);

        addAction(3, true);
        addAction(4, false);
        assertThat(results).containsExactly(1, 2, 3);

        cluster.runFor(INTERVAL.multipliedBy(3));
        assertThat(results).containsExactly(1, 2, 3, 4);

        long idleEventCount = cluster.getEventCount();
        cluster.runFor(INTERVAL.multipliedBy(100));
        assertThat(cluster.getEventCount()).isEqualTo(idleEventCount);
    }

    private void addAction(int number, boolean isUrgent) {
        mailbox.addAction(() -> results.add(number), isUrgent);
        cluster.runFor(STEP);
    }
}
