package io.keylane.node.transport;

import io.keylane.node.config.CommonSettings;
import io.keylane.node.loop.SocketLoop;
import io.keylane.node.security.ClusterCredentials;
import io.keylane.node.security.ConnectionLimiter;
import io.keylane.node.security.TlsContexts;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.channel.ConnectionListener;
import io.keylane.protocol.channel.Network;
import io.keylane.protocol.channel.Payload;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.TrafficClass;
import io.keylane.protocol.runtime.EventLoop;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens, accepts and authenticates connections. Thread ownership: the main loop, except as noted. */
final class Connector implements Network, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Connector.class);
    private static final int MAX_READ_BYTES = 256 << 10;
    private static final long REFUSAL_LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Handshake.Identity identity;
    private final ClusterCredentials credentials;
    private final @Nullable SslContext clientContext;
    private final @Nullable SslContext serverContext;
    private final SocketLoop loop;
    private final TransportSettings settings;
    private final BiFunction<SocketConnection, Handshake.Result, ConnectionListener> acceptor;
    private final ExecutorService resolver = Executors.newCachedThreadPool(new DefaultThreadFactory("resolver", true));

    private final ConnectionLimiter limiter = ConnectionLimiter.createForNode();

    /** The last logged reason for each node that cannot be reached. */
    private final Map<String, String> failureReasons = new HashMap<>();

    private volatile NetworkFaults faults = NetworkFaults.NONE;
    private volatile List<NodeEndpoint> coordinators = List.of();
    private long nextRefusalLogNanos;

    /** {@code acceptor} receives the connections that complete their handshake. */
    Connector(
            String nodeName,
            ClusterCredentials credentials,
            @Nullable TlsContexts tls,
            SocketLoop loop,
            TransportSettings settings,
            BiFunction<SocketConnection, Handshake.Result, ConnectionListener> acceptor) {
        identity = new Handshake.Identity(nodeName, new SecureRandom().nextLong());
        this.credentials = credentials;
        clientContext = tls == null ? null : tls.createClientContext();
        serverContext = tls == null ? null : tls.createServerContext();
        this.loop = loop;
        this.settings = settings;
        this.acceptor = acceptor;
        nextRefusalLogNanos = loop.getNanos();
    }

    /** Any thread may call it. */
    void setFaults(NetworkFaults newFaults) {
        faults = newFaults;
    }

    /** Any thread may call it. */
    void setCoordinators(List<NodeEndpoint> endpoints) {
        coordinators = endpoints;
    }

    /** Returns the bound port. Blocks, so it is not for the main loop. */
    int listen(InetSocketAddress address) {
        return loop.bindPort(address, CommonSettings.PORT.name(), channel -> {
            String remoteAddress = String.valueOf(channel.remoteAddress());
            Handshake handshake = new Handshake(credentials, identity, null, TrafficClass.CONTROL);
            ConnectAttempt attempt = new ConnectAttempt(
                    () -> limiter.markAuthenticated(channel), closure -> logRefusal(remoteAddress, closure));
            initializeChannel(channel, serverContext, handshake, attempt);
            limiter.addConnection(channel);
        });
    }

    @Override
    public boolean isLoopbackOnly() {
        return clientContext == null;
    }

    @Override
    public Payload encodeMessage(Message message) {
        return new EncodedMessage(Frames.encodeMessage(message));
    }

    @Override
    public void openConnection(
            NodeEndpoint endpoint, TrafficClass trafficClass, Consumer<Network.ConnectResult> resultHandler) {
        ConnectAttempt attempt =
                new ConnectAttempt(() -> resultHandler.accept(Network.ConnectResult.CONNECTED), closure -> {
                    if (!closure.reason().equals(failureReasons.put(endpoint.name(), closure.reason()))) {
                        LOGGER.info(
                                "Cannot connect to {} at {}:{}: {}",
                                endpoint.name(),
                                endpoint.host(),
                                endpoint.port(),
                                closure.reason());
                    }
                    resultHandler.accept(
                            closure.isTimeout() || faults.isCut(endpoint.name())
                                    ? Network.ConnectResult.TIMED_OUT
                                    : Network.ConnectResult.REFUSED);
                });
        Handshake handshake = new Handshake(credentials, identity, endpoint.name(), trafficClass);
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(endpoint.host());
        if (literal != null) {
            InetSocketAddress address = new InetSocketAddress(literal, endpoint.port());
            loop.execute(() -> openChannel(address, handshake, attempt));
        } else {
            resolver.execute(() -> {
                InetSocketAddress address = new InetSocketAddress(endpoint.host(), endpoint.port());
                loop.execute(() -> openChannel(address, handshake, attempt));
            });
        }
    }

    /** Any thread may call it, after the loop has ended. */
    @Override
    public void close() {
        resolver.shutdownNow();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The listener handles the result.
    private void openChannel(InetSocketAddress address, Handshake handshake, ConnectAttempt attempt) {
        if (address.isUnresolved()) {
            attempt.reportFailure(new SocketConnection.Closure("The host name does not resolve", true));
        } else if (clientContext == null && !address.getAddress().isLoopbackAddress()) {
            attempt.reportFailure(
                    new SocketConnection.Closure("An address beyond loopback requires cluster.tls=true", false));
        } else {
            loop.createBootstrap()
                    .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int)
                            settings.connectTimeout().toMillis())
                    // Otherwise the local port, or a connection of this socket to itself, could keep a node from
                    // binding.
                    .option(ChannelOption.SO_REUSEADDR, true)
                    .handler(SocketLoop.createInitializer(
                            channel -> initializeChannel(channel, clientContext, handshake, attempt)))
                    .connect(address)
                    .addListener(future -> {
                        Throwable cause = future.cause();
                        if (cause != null) {
                            SocketConnection.Closure closure = new SocketConnection.Closure(
                                    String.valueOf(cause.getMessage()), cause instanceof ConnectTimeoutException);
                            loop.execute(() -> attempt.reportFailure(closure));
                        }
                    });
        }
    }

    private void initializeChannel(
            Channel channel, @Nullable SslContext context, Handshake handshake, ConnectAttempt attempt) {
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(2048, 16 << 10, MAX_READ_BYTES));
        if (context != null) {
            SslHandler tlsHandler = context.newHandler(channel.alloc());
            // handshakeTimeout covers both handshakes.
            tlsHandler.setHandshakeTimeoutMillis(0);
            channel.pipeline().addLast(tlsHandler);
        }
        attempt.connection = new SocketConnection(channel, loop, handshake, attempt);
        attempt.handshakeTimeout =
                loop.schedule(settings.handshakeTimeout().toNanos(), attempt.connection::expireHandshake);
        channel.pipeline().addLast(attempt.connection);
    }

    private void logRefusal(String remoteAddress, SocketConnection.Closure closure) {
        if (loop.getNanos() - nextRefusalLogNanos >= 0) {
            nextRefusalLogNanos = loop.getNanos() + REFUSAL_LOG_INTERVAL_NANOS;
            LOGGER.warn("Connection from {} ended before authentication: {}", remoteAddress, closure.reason());
        }
    }

    /** Follows one connection from before it exists, and reports the outcome of its handshake once. */
    private final class ConnectAttempt implements SocketConnection.Listener {
        private final Runnable successHandler;
        private final Consumer<SocketConnection.Closure> failureHandler;
        private @Nullable SocketConnection connection;
        private EventLoop.ScheduledAction handshakeTimeout = () -> {};

        ConnectAttempt(Runnable successHandler, Consumer<SocketConnection.Closure> failureHandler) {
            this.successHandler = successHandler;
            this.failureHandler = failureHandler;
        }

        void reportFailure(SocketConnection.Closure closure) {
            if (connection != null) {
                connection.close(closure);
            } else {
                failureHandler.accept(closure);
            }
        }

        @Override
        public ConnectionListener handleEstablished(SocketConnection established, Handshake.Result result) {
            failureReasons.remove(result.peer().nodeName());
            ConnectionListener packetListener = acceptor.apply(established, result);
            successHandler.run();
            return packetListener;
        }

        @Override
        public NetworkFaults getFaults() {
            return faults;
        }

        @Override
        public boolean isCoordinatorName(String nodeName) {
            return coordinators.stream()
                    .anyMatch(coordinator -> coordinator.name().equals(nodeName));
        }

        @Override
        public void handleClosed(Handshake.@Nullable Result result, SocketConnection.Closure closure) {
            if (result == null) {
                // The timer would retain the connection, at whichever rate clients open and close them.
                handshakeTimeout.cancel();
                failureHandler.accept(closure);
            } else {
                LOGGER.info(
                        "A {} connection to {} has ended: {}",
                        result.trafficClass(),
                        result.peer().nodeName(),
                        closure.reason());
            }
        }
    }
}
