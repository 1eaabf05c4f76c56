package io.keylane.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.node.loop.SocketLoop;
import io.keylane.node.security.ClusterCredentials;
import io.keylane.node.security.TlsContexts;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.RaftMessage;
import io.keylane.protocol.message.SegmentBlock;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.message.TrafficClass;
import io.keylane.protocol.runtime.MessageHandler;
import io.keylane.protocol.runtime.Transport;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;

/** A transport on a loopback port that records what its handler receives. */
final class TestNode implements MessageHandler, AutoCloseable {
    /** The message type that the handler refuses as malformed. */
    static final int MALFORMED_TYPE = -1;

    final BlockingQueue<Long> callIds = new LinkedBlockingQueue<>();
    final BlockingQueue<Message> otherMessages = new LinkedBlockingQueue<>();
    final BlockingQueue<String> disconnects = new LinkedBlockingQueue<>();
    final BlockingQueue<String> resets = new LinkedBlockingQueue<>();
    final List<Throwable> failures = new CopyOnWriteArrayList<>();
    final SocketLoop loop;
    final TcpTransport sockets;
    final Transport transport;
    final NodeEndpoint endpoint;

    TestNode(String name, int port, ClusterCredentials credentials, TlsContexts tls, TransportSettings settings) {
        loop = new SocketLoop(name, failures::add);
        sockets = new TcpTransport(name, credentials, tls, loop, settings);
        transport = sockets.getChannels();
        transport.setHandler(this);
        endpoint = new NodeEndpoint(name, "127.0.0.1", sockets.listen(new InetSocketAddress(NetUtil.LOCALHOST4, port)));
    }

    static Message createCall(long callId) {
        return new RaftMessage(0, callId, new byte[0]);
    }

    static Message createBulkMessage(byte[] entries) {
        CheckpointId checkpoint = new CheckpointId(1, 1);
        List<SegmentBlock> blocks =
                List.of(SegmentBlock.wrapSegment(new StorageMessage.Segment(0, entries, new byte[0])));
        return new StorageMessage.StageRequest(
                new StorageMessage.Client(1, 1, 0), 1, checkpoint, checkpoint, 0, blocks);
    }

    void sendCall(TestNode receiver, long callId) {
        transport.registerEndpoint(receiver.endpoint);
        transport.sendMessage(receiver.endpoint.name(), createCall(callId));
    }

    @Override
    public void handleMessage(String senderName, Message message) {
        if (!(message instanceof RaftMessage call)) {
            otherMessages.add(message);
        } else if (call.type() == MALFORMED_TYPE) {
            throw new MalformedBytesException("injected");
        } else {
            callIds.add(call.callId());
        }
    }

    @Override
    public void handleDisconnect(String nodeName) {
        disconnects.add(nodeName);
    }

    @Override
    public void handleSessionReset(String nodeName, TrafficClass trafficClass) {
        resets.add(nodeName);
    }

    @Override
    public void close() {
        sockets.close();
        assertThat(failures).isEmpty();
    }
}
