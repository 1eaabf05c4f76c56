package io.keylane.node.loop;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.testing.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchTimerTest {
    private static final Duration INTERVAL = Duration.ofMillis(10);
    private static final Duration STEP = Duration.ofMillis(1);

    @Test
    void firesAtOnceWhenIdleAndThenOncePerIntervalWithSocketsFirst() {
        SimulatedCluster cluster = new SimulatedCluster(1);
        BatchTimer timer = new BatchTimer(cluster.startNode("node").getMainLoop(), INTERVAL.toNanos());
        List<String> calls = new ArrayList<>();

        timer.addAction(() -> calls.add("first"));
        cluster.runFor(STEP);
        timer.addAction(() -> calls.add("second"));
        timer.addSocketResumption(() -> calls.add("socket"));
        cluster.runFor(STEP);
        assertThat(calls).containsExactly("first");

        cluster.runFor(INTERVAL);
        assertThat(calls).containsExactly("first", "socket", "second");

        long idleEventCount = cluster.getEventCount();
        cluster.runFor(INTERVAL.multipliedBy(100));
        assertThat(cluster.getEventCount()).isEqualTo(idleEventCount);
    }
}
