package io.keylane.benchmark.lookup;

import io.keylane.node.loop.SocketLoop;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** HTTP connections with one request each at a time. Further requests wait. Thread ownership: {@code loop}. */
final class GatewayConnections {
    private static final int CONNECTION_COUNT = 512;
    private static final int MAX_RESPONSE_BYTES = 16 << 20;

    private record Exchange(byte[] body, Consumer<FullHttpResponse> responseHandler) {}

    private final SocketLoop loop;
    private final URI url;
    private final String authorization;
    private final ArrayDeque<Connection> idleConnections = new ArrayDeque<>();
    private final ArrayDeque<Exchange> waitingExchanges = new ArrayDeque<>();

    /** Blocks until all connections are open, so another thread than that of {@code loop} calls it. */
    GatewayConnections(SocketLoop loop, URI url, String token) {
        this.loop = loop;
        this.url = url;
        this.authorization = "Bearer " + token;
        for (int index = 0; index < CONNECTION_COUNT; index++) {
            loop.createBootstrap()
                    .handler(SocketLoop.createInitializer(channel -> {
                        idleConnections.push(new Connection(channel));
                        channel.pipeline()
                                .addLast(
                                        new HttpClientCodec(),
                                        new HttpObjectAggregator(MAX_RESPONSE_BYTES),
                                        idleConnections.element());
                    }))
                    .connect(url.getHost(), url.getPort())
                    .syncUninterruptibly();
        }
    }

    void postLookup(byte[] body, Consumer<FullHttpResponse> responseHandler) {
        waitingExchanges.add(new Exchange(body, responseHandler));
        startExchange();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, which ends the run.
    private void startExchange() {
        if (!idleConnections.isEmpty() && !waitingExchanges.isEmpty()) {
            Connection connection = idleConnections.pop();
            Exchange exchange = waitingExchanges.remove();
            connection.responseHandler = exchange.responseHandler;
            var request = new DefaultFullHttpRequest(
                    HttpVersion.HTTP_1_1, HttpMethod.POST, "/v1/lookup", Unpooled.wrappedBuffer(exchange.body));
            request.headers()
                    .set(HttpHeaderNames.HOST, url.getAuthority())
                    .set(HttpHeaderNames.AUTHORIZATION, authorization)
                    .setInt(HttpHeaderNames.CONTENT_LENGTH, exchange.body.length);
            connection.channel.writeAndFlush(request);
        }
    }

    private final class Connection extends SimpleChannelInboundHandler<FullHttpResponse> {
        final Channel channel;
        Consumer<FullHttpResponse> responseHandler = response -> {};

        Connection(Channel channel) {
            this.channel = channel;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
            responseHandler.accept(response);
            idleConnections.push(this);
            startExchange();
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            if (!idleConnections.remove(this)) {
                loop.reportFailure(new IOException("The gateway has closed a connection during a request"));
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            loop.reportFailure(cause);
        }
    }
}
