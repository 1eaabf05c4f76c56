package io.keylane.node.transport;

import io.keylane.node.loop.SocketLoop;
import io.keylane.node.security.ClusterCredentials;
import io.keylane.node.security.TlsContexts;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.channel.ChannelTransport;
import io.keylane.protocol.channel.ConnectionListener;
import io.keylane.protocol.channel.TransportCounters;
import io.keylane.protocol.runtime.Transport;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Runs a {@link ChannelTransport} over sockets, and owns their loop. */
public final class TcpTransport implements MeterBinder, AutoCloseable {
    private final SocketLoop loop;
    private final Connector connector;
    private final ChannelTransport channels;

    /** Takes ownership of {@code loop}. Without {@code tls}, it connects to loopback addresses only. */
    public TcpTransport(
            String nodeName,
            ClusterCredentials credentials,
            @Nullable TlsContexts tls,
            SocketLoop loop,
            TransportSettings settings) {
        this.loop = loop;
        connector = new Connector(nodeName, credentials, tls, loop, settings, this::addConnection);
        channels = new ChannelTransport(nodeName, loop, connector, settings.maxBacklogBytes());
    }

    /** Accepts connections on {@code address}, and returns the bound port. */
    public int listen(InetSocketAddress address) {
        return connector.listen(address);
    }

    public Transport getChannels() {
        return channels;
    }

    /** Reserves the names of {@code coordinators} for peers whose certificate has that role. */
    public void setCoordinators(List<NodeEndpoint> coordinators) {
        connector.setCoordinators(coordinators);
    }

    public void setFaults(NetworkFaults faults) {
        connector.setFaults(faults);
    }

    @Override
    public void bindTo(MeterRegistry registry) {
        TransportCounters counters = channels.getCounters();
        Map.of(
                        "keylane.transport.sent.messages", counters.sentMessageCount(),
                        "keylane.transport.sent.bytes", counters.sentBytes(),
                        "keylane.transport.replayed.bytes", counters.replayedBytes(),
                        "keylane.transport.dropped.messages", counters.droppedMessageCount(),
                        "keylane.transport.received.messages", counters.receivedMessageCount())
                .forEach((name, counter) -> registry.more().counter(name, List.of(), counter));
        registry.gauge("keylane.transport.backlog.bytes", counters.backlogBytes());
        counters.kinds().setListener(kind -> {
            Tags tags = Tags.of("kind", kind.name());
            registry.more().counter("keylane.transport.submitted.messages", tags, kind.messageCount());
            registry.more().counter("keylane.transport.submitted.bytes", tags, kind.byteCount());
        });
    }

    @Override
    public void close() {
        loop.close();
        connector.close();
        channels.close();
    }

    private ConnectionListener addConnection(SocketConnection connection, Handshake.Result result) {
        return channels.addConnection(
                connection, result.peer().nodeName(), result.peer().incarnation(), result.trafficClass());
    }
}
