package io.keylane.protocol.channel;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.RaftMessage;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.message.TrafficClass;
import io.keylane.protocol.runtime.MessageHandler;
import io.keylane.protocol.runtime.Transport;
import io.keylane.protocol.testing.NetworkConditions;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.protocol.testing.SimulatedNetwork;
import io.keylane.protocol.testing.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ChannelTransportTest {
    private static final Duration SECOND = Duration.ofSeconds(1);
    private static final int MEGABYTE = 1_000_000;

    private SimulatedCluster cluster;
    private SimulatedNetwork network;
    private RecordingNode first;
    private RecordingNode second;

    static LongStream generateSeeds() {
        return LongStream.rangeClosed(1, 100);
    }

    @BeforeEach
    void startDefaultCluster() {
        startCluster(1);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void deliversOnceAndInOrderAcrossBreaksPausesAndPartitions(long seed) {
        startCluster(seed);
        RandomGenerator random = cluster.createRandom();
        for (int round = 0; round < 20; round++) {
            RecordingNode victim = random.nextBoolean() ? first : second;
            network.setConditions(random.nextBoolean() ? NetworkConditions.RECONNECTING : NetworkConditions.RELIABLE);
            switch (random.nextInt(4)) {
                case 0 -> victim.node.setPaused(true);
                case 1 -> network.isolateNode(victim.peerName);
                case 2 -> network.partitionOneWay(List.of("first", "second"), List.of(victim.peerName));
                default -> {}
            }
            for (int step = random.nextInt(80); step > 0; step--) {
                first.sendBulkMessage(10);
                second.sendBulkMessage(10);
                cluster.runFor(Duration.ofMillis(100));
            }
            victim.node.setPaused(false);
            network.healPartitions();
            cluster.runUntil(
                    () -> first.requestIds.size() >= second.sentCount && second.requestIds.size() >= first.sentCount,
                    Duration.ofSeconds(3));
        }

        assertThat(second.requestIds)
                .isEqualTo(LongStream.range(0, first.sentCount).boxed().toList());
        assertThat(first.requestIds)
                .isEqualTo(LongStream.range(0, second.sentCount).boxed().toList());
        assertThat(first.resets).isEmpty();
        assertThat(second.resets).isEmpty();
    }

    @Test
    void sendsNothingTwiceOnSlowLinkAfterPause() {
        network.setUplinkRate("first", 10 * MEGABYTE);
        IntStream.range(0, 30).forEach(index -> first.sendBulkMessage(MEGABYTE));
        first.sendBulkMessage(70 * MEGABYTE);
        cluster.runFor(SECOND);
        assertThat(second.requestIds).hasSize(9);

        second.node.setPaused(true);
        cluster.runFor(Duration.ofSeconds(3));
        assertThat(network.getSentBytes("first")).as("bytes within the window").isLessThan(16 * MEGABYTE);
        assertThat(first.transport.isConnected("second", TrafficClass.BULK)).isFalse();

        second.node.setPaused(false);
        cluster.runUntil(
                () -> first.transport.getBacklogBytes("second", TrafficClass.BULK) == 0, Duration.ofSeconds(9));
        assertThat(second.requestIds).hasSize(31);
        assertThat(network.getSentBytes("first")).isBetween(100L * MEGABYTE, 100L * MEGABYTE + 20_000);
    }

    @Test
    void deliversControlMessageAheadOfBulkBacklog() {
        network.setUplinkRate("first", 10 * MEGABYTE);
        first.sendBulkMessage(20 * MEGABYTE);
        cluster.runFor(SECOND);

        first.sendHeartbeat(1);
        cluster.runFor(Duration.ofMillis(20));

        assertThat(second.heartbeatIds).containsExactly(1L);
        assertThat(second.requestIds).isEmpty();
    }

    @ParameterizedTest(name = "heartbeatCount={0}")
    @ValueSource(ints = {35, 70, 600})
    void discardsStaleHeartbeatsAndReconnectsSoonAfterPartition(int heartbeatCount) {
        first.sendHeartbeat(-1);
        cluster.runFor(SECOND);
        network.isolateNode("second");
        for (int heartbeatId = 0; heartbeatId < heartbeatCount; heartbeatId++) {
            first.sendHeartbeat(heartbeatId);
            cluster.runFor(Duration.ofMillis(100));
        }

        network.healPartitions();
        cluster.runUntil(() -> first.transport.isConnected("second", TrafficClass.CONTROL), Duration.ofMillis(700));
        cluster.runFor(SECOND);

        assertThat(first.resets).containsOnly(TrafficClass.CONTROL);
        assertThat(second.heartbeatIds).allMatch(id -> id == -1 || id >= heartbeatCount - 12);
    }

    @Test
    void reportsSilentRestartAfterMessageWasAcknowledged() {
        first.sendBulkMessage(10);
        cluster.runFor(SECOND);

        second.node.crashSilently();
        second = new RecordingNode("second", "first");
        cluster.runFor(Duration.ofSeconds(2));
        first.sendBulkMessage(10);
        cluster.runFor(SECOND);

        assertThat(first.resets).containsExactly(TrafficClass.BULK);
        assertThat(second.requestIds).containsExactly(1L);
    }

    @Test
    void resetsOnlyLargestBacklogAtTotalLimit() {
        second.node.setPaused(true);
        first.sendHeartbeat(1);
        IntStream.range(0, 300).forEach(index -> first.sendBulkMessage(MEGABYTE));
        cluster.runFor(Duration.ofMillis(100));
        second.node.setPaused(false);
        cluster.runFor(SECOND);

        assertThat(first.resets).containsExactly(TrafficClass.BULK);
        assertThat(second.heartbeatIds).containsExactly(1L);
        assertThat(first.node.getTransportCounters().backlogBytes()).hasValue(0);
    }

    @Test
    void keepsMessagesUntilReceiverHasHandler() {
        SimulatedNode late = cluster.startNode("late");
        var sender = new RecordingNode("sender", "late");
        sender.sendBulkMessage(10);
        cluster.runFor(Duration.ofSeconds(3));

        List<Message> messages = new ArrayList<>();
        late.getTransport().setHandler((senderName, message) -> messages.add(message));
        cluster.runFor(Duration.ofMillis(10));

        assertThat(messages).hasSize(1);
    }

    private void startCluster(long seed) {
        cluster = new SimulatedCluster(seed);
        network = cluster.getNetwork();
        first = new RecordingNode("first", "second");
        second = new RecordingNode("second", "first");
    }

    private final class RecordingNode implements MessageHandler {
        final SimulatedNode node;
        final Transport transport;
        final String peerName;
        final List<Long> requestIds = new ArrayList<>();
        final List<Long> heartbeatIds = new ArrayList<>();
        final List<TrafficClass> resets = new ArrayList<>();
        long sentCount;

        RecordingNode(String name, String peerName) {
            this.node = cluster.startNode(name);
            this.transport = node.getTransport();
            this.peerName = peerName;
            transport.setHandler(this);
        }

        void sendBulkMessage(int byteCount) {
            var client = new StorageMessage.Client(1, 1, 0);
            var outboxes = List.of(new StorageMessage.Outbox(1, new byte[byteCount]));
            transport.sendMessage(
                    peerName,
                    new StorageMessage.OutboxResponse(client, sentCount++, StorageMessage.Status.OK, 1, outboxes));
        }

        void sendHeartbeat(long heartbeatId) {
            transport.sendMessage(peerName, new RaftMessage(0, heartbeatId, new byte[0]));
        }

        @Override
        public void handleMessage(String senderName, Message message) {
            if (message instanceof RaftMessage heartbeat) {
                heartbeatIds.add(heartbeat.callId());
            } else {
                requestIds.add(((StorageMessage.OutboxResponse) message).requestId());
            }
        }

        @Override
        public void handleSessionReset(String nodeName, TrafficClass trafficClass) {
            resets.add(trafficClass);
        }
    }
}
