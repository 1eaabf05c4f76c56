package io.keylane.node.transport;

import io.keylane.node.config.CommonSettings;
import io.keylane.node.loop.SocketLoop;
import io.keylane.node.security.ClusterCredentials;
import io.keylane.node.security.TlsContexts;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.message.Message;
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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens and accepts connections, and checks their liveness. Thread ownership: the main loop, except as noted. */
final class Connector implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Connector.class);
    private static final int MAX_READ_BYTES = 256 << 10;
    private static final long REFUSAL_LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Handshake.Identity identity;
    private final ClusterCredentials credentials;
    private final @Nullable SslContext clientContext;
    private final @Nullable SslContext serverContext;
    private final SocketLoop loop;
    private final TransportSettings settings;
    private final Connection.Listener listener;
    private final ExecutorService resolver = Executors.newCachedThreadPool(new DefaultThreadFactory("resolver", true));
    private final Set<Connection> connections = new LinkedHashSet<>();
    private long nextRefusalLogNanos;

    /** {@code listener} hears only of connections that complete their handshake. */
    Connector(
            String nodeName,
            ClusterCredentials credentials,
            @Nullable TlsContexts tls,
            SocketLoop loop,
            TransportSettings settings,
            Connection.Listener listener) {
        identity = new Handshake.Identity(nodeName, new SecureRandom().nextLong());
        this.credentials = credentials;
        clientContext = tls == null ? null : tls.createClientContext();
        serverContext = tls == null ? null : tls.createServerContext();
        this.loop = loop;
        this.settings = settings;
        this.listener = listener;
        nextRefusalLogNanos = loop.getNanos();
        loop.schedule(settings.pingInterval().toNanos(), this::checkConnections);
    }

    /** Returns the bound port. Blocks, so it is not for the main loop. */
    int listen(InetSocketAddress address) {
        return loop.bindPort(address, CommonSettings.PORT.name(), channel -> {
            String remoteAddress = String.valueOf(channel.remoteAddress());
            Handshake handshake = new Handshake(credentials, identity, null, false);
            Attempt attempt = new Attempt(() -> {}, closure -> logRefusal(remoteAddress, closure));
            initializeChannel(channel, serverContext, handshake, attempt);
        });
    }

    /** Later calls exactly one of {@code successHandler} and {@code failureHandler}. */
    void connect(
            NodeEndpoint endpoint,
            boolean isBulk,
            Runnable successHandler,
            Consumer<Connection.Closure> failureHandler) {
        Attempt attempt = new Attempt(successHandler, failureHandler);
        Handshake handshake = new Handshake(credentials, identity, endpoint.name(), isBulk);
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
    private void openChannel(InetSocketAddress address, Handshake handshake, Attempt attempt) {
        if (address.isUnresolved()) {
            attempt.reportFailure(new Connection.Closure("The host name does not resolve", true));
        } else if (clientContext == null && !address.getAddress().isLoopbackAddress()) {
            attempt.reportFailure(
                    new Connection.Closure("An address beyond loopback requires cluster.tls=true", false));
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
                            Connection.Closure closure = new Connection.Closure(
                                    String.valueOf(cause.getMessage()), cause instanceof ConnectTimeoutException);
                            loop.execute(() -> attempt.reportFailure(closure));
                        }
                    });
        }
    }

    private void initializeChannel(
            Channel channel, @Nullable SslContext context, Handshake handshake, Attempt attempt) {
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(2048, 16 << 10, MAX_READ_BYTES));
        if (context != null) {
            SslHandler tlsHandler = context.newHandler(channel.alloc());
            // Connection has the timeout for both handshakes.
            tlsHandler.setHandshakeTimeoutMillis(0);
            channel.pipeline().addLast(tlsHandler);
        }
        attempt.connection = new Connection(channel, loop, settings, handshake, attempt);
        connections.add(attempt.connection);
        channel.pipeline().addLast(attempt.connection);
    }

    private void checkConnections() {
        List.copyOf(connections).forEach(Connection::checkLiveness);
        loop.schedule(settings.pingInterval().toNanos(), this::checkConnections);
    }

    private void logRefusal(String remoteAddress, Connection.Closure closure) {
        if (loop.getNanos() - nextRefusalLogNanos >= 0) {
            nextRefusalLogNanos = loop.getNanos() + REFUSAL_LOG_INTERVAL_NANOS;
            LOGGER.warn("Connection from {} ended before authentication: {}", remoteAddress, closure.reason());
        }
    }

    /** Follows one connection from before it exists, and reports the outcome of its handshake once. */
    private final class Attempt implements Connection.Listener {
        private final Runnable successHandler;
        private final Consumer<Connection.Closure> failureHandler;
        private @Nullable Connection connection;

        Attempt(Runnable successHandler, Consumer<Connection.Closure> failureHandler) {
            this.successHandler = successHandler;
            this.failureHandler = failureHandler;
        }

        void reportFailure(Connection.Closure closure) {
            if (connection != null) {
                connection.close(closure);
            } else {
                failureHandler.accept(closure);
            }
        }

        @Override
        public void handleEstablished(Connection established, Handshake.Result result) {
            listener.handleEstablished(established, result);
            successHandler.run();
        }

        @Override
        public void handleMessage(String senderName, Message message) {
            listener.handleMessage(senderName, message);
        }

        @Override
        public void handleClosed(Connection closed, Handshake.@Nullable Result result, Connection.Closure closure) {
            connections.remove(closed);
            if (result == null) {
                failureHandler.accept(closure);
            } else {
                listener.handleClosed(closed, result, closure);
            }
        }
    }
}
