package io.keylane.engine.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.runtime.EventLoop;
import io.keylane.protocol.testing.SimulatedCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** An epoch takes 100 ms. The peer has received all but the last one. */
final class ReceiverWaitsTest {
    private static final int PEER_INDEX = 1;

    private final SimulatedCluster cluster = new SimulatedCluster(1);
    private final EventLoop loop = cluster.startNode("worker").getMainLoop();
    private final ReceiverWaits waits = new ReceiverWaits(loop, 2);
    private long epoch;

    @Test
    void growsWithUnadmittedEpochsUpToLimit() {
        waits.setBacklog(false);
        runEpochs(20, 1);
        assertThat(getWaitMillis()).isEqualTo(2000);

        runEpochs(100, 1);
        assertThat(getWaitMillis()).isEqualTo(5000);
    }

    @Test
    void fallsSlowlyToDeliveryTimeOnBacklog() {
        waits.setBacklog(false);
        runEpochs(20, 1);
        waits.setBacklog(true);

        runEpochs(8, 1);
        assertThat(getWaitMillis()).isEqualTo(1900);
        runEpochs(200, 1);
        assertThat(getWaitMillis()).isEqualTo(200);
    }

    private void runEpochs(int epochCount, long cursor) {
        for (int count = 0; count < epochCount; count++) {
            waits.recordBarrier(++epoch);
            cluster.runFor(Duration.ofMillis(100));
            waits.recordReceipt(PEER_INDEX, new ExchangeSection.Receipt(0, Math.max(1, epoch - 1), cursor, 0, false));
        }
    }

    private long getWaitMillis() {
        return Duration.ofNanos(waits.getWaitNanos(PEER_INDEX, loop.getNanos())).toMillis();
    }
}
