package io.keylane.engine.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.protocol.testing.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MailboxTest {
    private static final Duration STEP = Duration.ofNanos(100_000);

    private final SimulatedCluster cluster = new SimulatedCluster(1);
    private final SimulatedNode node = cluster.startNode("worker");
    private final List<String> calls = new ArrayList<>();
    private final Mailbox mailbox =
            new Mailbox(node.getMainLoop(), node.createLoop("task"), () -> calls.add("drained"));

    @Test
    void holdsEvenUrgentActionsUntilStart() {
        addAction("urgent", true);
        cluster.runFor(STEP);
        assertThat(calls).isEmpty();

        mailbox.start();
        cluster.runFor(STEP);
        assertThat(calls).containsExactly("urgent", "drained");
    }

    @Test
    void holdsActionsForNextBatchUnlessUrgentOneFollows() {
        mailbox.start();
        addAction("first", false);
        cluster.runUntil(() -> !calls.isEmpty(), Duration.ofMillis(2));
        calls.clear();

        addAction("batched", false);
        cluster.runFor(STEP);
        assertThat(calls).isEmpty();

        addAction("urgent", true);
        addAction("also urgent", true);
        cluster.runFor(STEP);
        assertThat(calls).containsExactly("batched", "urgent", "also urgent", "drained");
    }

    @Test
    void runsActionsWithBatchOfConsumerUnlessUrgentOneFollows() {
        mailbox.start();
        mailbox.addActionToConsumerBatch(() -> calls.add("first"));
        cluster.runUntil(() -> !calls.isEmpty(), Duration.ofMillis(2));
        calls.clear();

        mailbox.addActionToConsumerBatch(() -> calls.add("batched"));
        mailbox.wakeConsumerIfUrgent();
        cluster.runFor(STEP);
        assertThat(calls).isEmpty();

        addAction("urgent", true);
        cluster.runFor(STEP);
        assertThat(calls).containsExactly("batched", "urgent", "drained");
    }

    private void addAction(String name, boolean isUrgent) {
        mailbox.addAction(() -> calls.add(name), isUrgent);
    }
}
