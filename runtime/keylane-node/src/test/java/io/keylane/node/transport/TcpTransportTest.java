package io.keylane.node.transport;

import static io.keylane.node.Await.takeNext;
import static io.keylane.node.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.message.RaftMessage;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.message.TrafficClass;
import io.keylane.protocol.runtime.EventLoop;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TcpTransportTest extends TransportFixture {
    @ParameterizedTest(name = "tls={0}")
    @ValueSource(booleans = {false, true})
    void deliversInOrderAndAnswersWithoutEndpoint(boolean isTlsEnabled) throws Exception {
        TestNode client = startNode("client", isTlsEnabled);
        TestNode server = startNode("server", isTlsEnabled);
        for (long callId = 0; callId < 10_000; callId++) {
            client.sendCall(server, callId);
        }
        for (long callId = 0; callId < 10_000; callId++) {
            assertThat(takeNext(server.callIds)).isEqualTo(callId);
        }
        server.transport.sendMessage("client", TestNode.createCall(7));
        client.transport.sendMessage("server", TestNode.createBulkMessage(new byte[1]));
        server.transport.sendMessage("client", takeNext(server.otherMessages));
        assertThat(takeNext(client.callIds)).isEqualTo(7);
        assertThat(takeNext(client.otherMessages).getTrafficClass()).isEqualTo(TrafficClass.BULK);
    }

    @ParameterizedTest(name = "tls={0}")
    @ValueSource(booleans = {false, true})
    void deliversMessageLargerThanWindow(boolean isTlsEnabled) throws Exception {
        TestNode client = startNode("client", isTlsEnabled);
        TestNode server = startNode("server", isTlsEnabled);
        byte[] entries = new byte[(64 << 20) + 1];
        new Random(1).nextBytes(entries);
        client.transport.registerEndpoint(new NodeEndpoint("server", "localhost", server.endpoint.port()));
        client.transport.sendMessage("server", TestNode.createBulkMessage(entries));
        var request = (StorageMessage.StageRequest) takeNext(server.otherMessages);
        assertThat(Arrays.mismatch(request.blocks().get(0).entries(), entries)).isEqualTo(-1);
        waitUntil(() -> client.transport.getBacklogBytes("server", TrafficClass.BULK) == 0);
    }

    @Test
    void deliversToItselfAndOnSimultaneousConnect() throws Exception {
        TestNode first = startNode("first", false);
        TestNode second = startNode("second", false);
        first.sendCall(first, 1);
        assertThat(takeNext(first.callIds)).isEqualTo(1);
        first.sendCall(second, 2);
        second.sendCall(first, 3);
        assertThat(takeNext(second.callIds)).isEqualTo(2);
        assertThat(takeNext(first.callIds)).isEqualTo(3);
        assertThat(first.disconnects).isEmpty();
    }

    @Test
    void receivesWhileMainLoopResubmitsAnAction() throws Exception {
        TestNode server = startNode("server", false);
        resubmitAction(server.loop);
        startNode("client", false).sendCall(server, 1);
        assertThat(takeNext(server.callIds)).isEqualTo(1);
    }

    private static void resubmitAction(EventLoop loop) {
        loop.execute(() -> resubmitAction(loop));
    }

    @Test
    void reportsDisconnectAndReconnectsAfterRestart() throws Exception {
        TestNode client = startNode("client", false);
        TestNode server = startNode("server", false);
        client.sendCall(server, 1);
        takeNext(server.callIds);
        server.close();
        assertThat(takeNext(client.disconnects)).isEqualTo("server");
        assertThat(takeNext(client.resets)).isEqualTo("server");
        client.sendCall(server, 2);
        assertThat(takeNext(client.resets)).isEqualTo("server");

        TestNode restarted = startNode("server", server.endpoint.port(), credentials, null);
        client.sendCall(restarted, 3);
        assertThat(takeNext(restarted.callIds)).isEqualTo(3);
    }

    @Test
    void replacesOpenConnectionOfPredecessor() throws Exception {
        TestNode server = startNode("server", false);
        try (RawClient predecessor = new RawClient(server)) {
            predecessor.authenticate(credentials, "client", "server");
            TestNode successor = startNode("client", false);
            successor.sendCall(server, 1);
            takeNext(server.callIds);
            assertThat(server.disconnects).containsExactly("client");
            predecessor.waitForClose();
            server.transport.sendMessage("client", TestNode.createCall(2));
            assertThat(takeNext(successor.callIds)).isEqualTo(2);
        }
    }

    @Test
    void closesSilentConnectionsWithoutDisconnectHint() throws Exception {
        var settings = new TransportSettings(1 << 20, Duration.ofSeconds(1), Duration.ofSeconds(2));
        TestNode server = addNode(new TestNode("server", 0, credentials, null, settings));
        TestNode idle = addNode(new TestNode("idle", 0, credentials, null, settings));
        idle.sendCall(server, 1);
        takeNext(server.callIds);
        try (RawClient silent = new RawClient(server);
                RawClient unauthenticated = new RawClient(server)) {
            silent.authenticate(credentials, "silent", "server");
            silent.waitForClose();
            unauthenticated.waitForClose();
        }
        server.transport.sendMessage("idle", TestNode.createCall(2));
        assertThat(takeNext(idle.callIds)).isEqualTo(2);
        assertThat(server.disconnects).isEmpty();
    }

    @Test
    void resetsSessionAtBacklogLimitAndThenResumes() throws Exception {
        var settings = new TransportSettings(16 << 20, Duration.ofSeconds(1), Duration.ofSeconds(6));
        TestNode client = addNode(new TestNode("client", 0, credentials, null, settings));
        TestNode server = startNode("server", false);
        MeterRegistry registry = new SimpleMeterRegistry();
        client.sockets.bindTo(registry);
        client.sendCall(server, 1);
        takeNext(server.callIds);
        Semaphore resumption = new Semaphore(0);
        server.loop.execute(resumption::acquireUninterruptibly);
        for (int index = 0; index < 200; index++) {
            client.transport.sendMessage("server", new RaftMessage(0, 2, new byte[1 << 20]));
        }
        assertThat(takeNext(client.resets)).isEqualTo("server");
        waitUntil(() -> client.transport.getBacklogBytes("server", TrafficClass.CONTROL) <= 24 << 20);
        resumption.release();
        assertThat(registry.get("keylane.transport.dropped.messages")
                        .functionCounter()
                        .count())
                .isGreaterThan(100);
        waitUntil(() -> {
            client.sendCall(server, 3);
            return server.callIds.contains(3L);
        });
    }

    @Test
    void replaysMessagesAfterInjectedPartition() throws Exception {
        TestNode client = startNode("client", false);
        TestNode server = startNode("server", false);
        client.transport.registerEndpoint(server.endpoint);
        waitUntil(() -> client.transport.isConnected("server", TrafficClass.BULK));

        client.sockets.setFaults(NetworkFaults.parse(Map.of("drop-to", "other, server")));
        client.transport.sendMessage("server", TestNode.createBulkMessage(new byte[7]));
        waitUntil(() -> !client.transport.isConnected("server", TrafficClass.BULK)
                || !server.transport.isConnected("client", TrafficClass.BULK));
        assertThat(server.otherMessages).isEmpty();

        client.sockets.setFaults(NetworkFaults.NONE);
        var request = (StorageMessage.StageRequest) takeNext(server.otherMessages);
        assertThat(request.blocks().get(0).entries()).hasSize(7);
        assertThat(client.disconnects).isEmpty();
        assertThat(client.resets).isEmpty();
    }

    @Test
    void hidesInjectedInboundPartitionFromSender() throws Exception {
        TestNode client = startNode("client", false);
        TestNode server = startNode("server", false);
        client.transport.registerEndpoint(server.endpoint);
        waitUntil(() -> client.transport.isConnected("server", TrafficClass.CONTROL));

        server.sockets.setFaults(NetworkFaults.parse(Map.of("drop-from", "client")));
        // The message is longer than a packet header.
        client.transport.sendMessage("server", new RaftMessage(0, 1, new byte[100]));
        waitUntil(() -> !client.transport.isConnected("server", TrafficClass.CONTROL));
        assertThat(server.callIds).isEmpty();

        server.sockets.setFaults(NetworkFaults.NONE);
        assertThat(takeNext(server.callIds)).isEqualTo(1);
        assertThat(client.disconnects).isEmpty();
    }

    @Test
    void dropsInjectedInputSilently() throws Exception {
        TestNode server = startNode("server", false);

        try (RawClient peer = new RawClient(server)) {
            server.sockets.setFaults(NetworkFaults.parse(Map.of("drop-from", "peer")));
            peer.authenticate(credentials, "peer", "server");
            peer.sendPacketHeader(1);
            peer.sendBytes(RawClient.toBytes(Frames.encodeMessage(TestNode.createCall(4))));
            peer.endOutput();
            peer.waitForClose();
        }
        assertThat(server.callIds).isEmpty();
        assertThat(server.disconnects).isEmpty();
    }

    @Test
    void closesOnlyTheConnectionOfInvalidInput() throws Exception {
        TestNode server = startNode("server", false);
        TestNode bystander = startNode("bystander", false);
        Random random = new Random(1);
        for (long index = 0; index < 200; index++) {
            byte[] noise = new byte[Frames.HEADER_BYTES + random.nextInt(2000)];
            random.nextBytes(noise);
            List<byte[]> inputs = List.of(
                    noise,
                    RawClient.toBytes(Frames.encodePayload(noise)),
                    RawClient.toBytes(Frames.encodeMessage(new RaftMessage(TestNode.MALFORMED_TYPE, 0, noise))),
                    FrameDecoderTest.createHeader(Frames.MAX_MESSAGE_BYTES + 1));
            try (RawClient client = new RawClient(server)) {
                if (random.nextBoolean()) {
                    client.authenticate(credentials, "fuzzer", "server");
                    if (random.nextBoolean()) {
                        client.sendPacketHeader(index + 1);
                    }
                }
                client.sendBytes(inputs.get(random.nextInt(inputs.size())));
                client.waitForClose();
            }
            bystander.sendCall(server, index);
            assertThat(takeNext(server.callIds)).isEqualTo(index);
        }
        assertThat(bystander.disconnects).isEmpty();
    }
}
