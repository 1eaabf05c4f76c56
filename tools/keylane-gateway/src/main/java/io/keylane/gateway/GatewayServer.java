package io.keylane.gateway;

import io.keylane.node.StartupException;
import io.keylane.node.loop.SocketLoop;
import io.keylane.node.security.ConnectionLimiter;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Accepts the HTTP connections of a gateway. */
final class GatewayServer implements AutoCloseable {
    static final int MAX_CONNECTION_COUNT = 10_000;

    private final EventLoopGroup group;
    private final ConnectionLimiter limiter = new ConnectionLimiter(MAX_CONNECTION_COUNT, MAX_CONNECTION_COUNT);
    private final MemoryBudget budget = MemoryBudget.createForHeap();
    private final int port;

    GatewayServer(InetSocketAddress address, @Nullable SslContext tls, int threadCount, GatewayRoutes routes) {
        group = SocketLoop.createGroup("gateway-http", threadCount);
        try {
            port = SocketLoop.bindPort(group, address, "--port", channel -> initializeChannel(channel, tls, routes));
        } catch (StartupException exception) {
            close();
            throw exception;
        }
    }

    int getPort() {
        return port;
    }

    @Override
    public void close() {
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private void initializeChannel(Channel channel, @Nullable SslContext tls, GatewayRoutes routes) {
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        HttpConnection.addHandlers(channel, tls, routes, limiter, budget);
    }
}
