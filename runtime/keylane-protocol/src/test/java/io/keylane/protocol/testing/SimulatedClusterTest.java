package io.keylane.protocol.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.RaftMessage;
import io.keylane.protocol.runtime.EventLoop;
import io.keylane.protocol.runtime.MessageHandler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SimulatedClusterTest {
    private static final Duration SECOND = Duration.ofSeconds(1);

    private static final class Receiver implements MessageHandler {
        final List<Long> callIds = new ArrayList<>();
        final List<String> disconnectedNames = new ArrayList<>();

        Receiver(SimulatedNode node) {
            node.getTransport().setHandler(this);
        }

        @Override
        public void handleMessage(String senderName, Message message) {
            callIds.add(((RaftMessage) message).callId());
        }

        @Override
        public void handleDisconnect(String nodeName) {
            disconnectedNames.add(nodeName);
        }
    }

    private final SimulatedCluster cluster = new SimulatedCluster(1);
    private final SimulatedNode first = cluster.startNode("first");
    private final SimulatedNode second = cluster.startNode("second");
    private final Receiver firstReceiver = new Receiver(first);
    private final Receiver secondReceiver = new Receiver(second);

    @Test
    void replaysNetworkFaultsFromSeed() {
        List<Long> callIds = receiveMessages(7, NetworkConditions.UNRELIABLE);
        assertThat(callIds)
                .isEqualTo(receiveMessages(7, NetworkConditions.UNRELIABLE))
                .isNotEqualTo(receiveMessages(8, NetworkConditions.UNRELIABLE))
                .isSorted()
                .doesNotHaveDuplicates()
                .hasSizeLessThan(200);
    }

    @Test
    void deliversInOrderOnReliableNetwork() {
        assertThat(receiveMessages(7, NetworkConditions.RELIABLE))
                .isEqualTo(LongStream.range(0, 200).boxed().toList());
    }

    @Test
    void runsSubmittedActionsButNoScheduledOnesAfterShutDown() {
        List<String> calls = new ArrayList<>();
        EventLoop loop = first.createLoop("test");
        loop.execute(() -> calls.add("first"));
        loop.schedule(0, () -> calls.add("scheduled"));
        loop.execute(() -> calls.add("second"));
        loop.shutDown();
        loop.execute(() -> calls.add("late"));
        cluster.runFor(SECOND);
        assertThat(calls).containsExactly("first", "second");
    }

    @Test
    void queuesMessagesAndHonorsCancellationWhilePaused() {
        second.setPaused(true);
        EventLoop.ScheduledAction action = second.getMainLoop().schedule(1, second::crash);
        sendMessage(first, "second", 1);
        cluster.runFor(SECOND);
        assertThat(secondReceiver.callIds).isEmpty();
        action.cancel();
        second.setPaused(false);
        cluster.runFor(SECOND);
        assertThat(secondReceiver.callIds).containsExactly(1L);
    }

    @Test
    void dropsOneDirectionInOneWayPartition() {
        sendMessage(second, "first", 0);
        cluster.runFor(SECOND);
        cluster.getNetwork().partitionOneWay(List.of("first"), List.of("second"));
        sendMessage(first, "second", 1);
        sendMessage(second, "first", 2);
        cluster.runFor(SECOND);
        assertThat(secondReceiver.callIds).isEmpty();
        assertThat(firstReceiver.callIds).containsExactly(0L, 2L);
    }

    @Test
    void sendsDisconnectHintOnlyForCrashOfProcess() {
        second.crashSilently();
        sendMessage(first, "second", 1);
        cluster.runFor(SECOND);
        assertThat(firstReceiver.disconnectedNames).isEmpty();

        SimulatedNode restarted = cluster.startNode("second");
        sendMessage(first, "second", 2);
        cluster.runFor(SECOND);
        restarted.crash();
        cluster.runFor(SECOND);
        assertThat(firstReceiver.disconnectedNames).containsOnly("second");
        assertThat(secondReceiver.callIds).isEmpty();
    }

    private static List<Long> receiveMessages(long seed, NetworkConditions conditions) {
        SimulatedCluster cluster = new SimulatedCluster(seed);
        cluster.getNetwork().setConditions(conditions);
        SimulatedNode sender = cluster.startNode("sender");
        Receiver receiver = new Receiver(cluster.startNode("receiver"));
        for (long callId = 0; callId < 200; callId++) {
            sendMessage(sender, "receiver", callId);
            cluster.runFor(Duration.ofMillis(callId % 3));
        }
        cluster.runFor(SECOND);
        return receiver.callIds;
    }

    private static void sendMessage(SimulatedNode sender, String receiverName, long callId) {
        sender.getTransport().sendMessage(receiverName, new RaftMessage(0, callId, new byte[0]));
    }
}
