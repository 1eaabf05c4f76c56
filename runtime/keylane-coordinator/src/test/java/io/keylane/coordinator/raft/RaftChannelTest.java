package io.keylane.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.message.RaftMessage;
import io.keylane.protocol.testing.SimulatedCluster;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class RaftChannelTest {
    @Test
    void reportsServiceThatOutlastsCallTimeout() {
        var sync = new CompletableFuture<byte[]>();
        var node = new SimulatedCluster(1).startNode("coordinator-0");
        try (var channel = new RaftChannel(node.getTransport(), new Random(1))) {
            channel.open((type, request) -> sync.join());
            channel.handleMessage(
                    "coordinator-1", new RaftMessage(RaftChannel.CallType.APPEND_ENTRIES.ordinal(), 1, new byte[0]));
            assertThat(channel.isServiceBlocked()).isFalse();

            try {
                RaftCluster.waitUntil("the call counts as blocked", channel::isServiceBlocked);
            } finally {
                sync.complete(new byte[0]);
            }

            RaftCluster.waitUntil("the call has ended", () -> !channel.isServiceBlocked());
        }
    }
}
