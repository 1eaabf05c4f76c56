package io.keylane.gateway;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.gateway.RequestException.Code;
import io.keylane.node.security.ConnectionLimiter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerExpectContinueHandler;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP/1.1 connection. It keeps a body only for a request with a valid token, and answers pipelined requests one at a
 * time, so a client that does not read its responses holds only one.
 *
 * <p>Thread ownership: the channel's event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the result of closing.
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
    static final int MAX_BODY_BYTES = 1 << 20;

    private static final int IDLE_TIMEOUT_SECONDS = 120;

    private record QueuedRequest(
            HttpRequest head, GatewayRoutes.Handler handler, byte[] body, MemoryBudget.Reservation memory) {}

    private final GatewayRoutes routes;
    private final ConnectionLimiter limiter;
    private final MemoryBudget budget;

    /** The first one is being answered. */
    private final ArrayDeque<QueuedRequest> requests = new ArrayDeque<>();

    /** It is in the pipeline only under TLS. */
    private final TlsCloseDeferrer closeDeferrer = new TlsCloseDeferrer(() -> !requests.isEmpty());

    private @Nullable HttpRequest head;

    /** Null while a body is discarded. */
    private GatewayRoutes.@Nullable Handler handler;

    private ByteWriter body = new ByteWriter(0);

    /** That of the request which is being received. */
    private MemoryBudget.Reservation memory;

    /** The bytes of bodies that the current read has delivered. */
    private int contentBytes;

    private boolean isAuthenticated;
    private boolean hasInputEnded;

    private HttpConnection(GatewayRoutes routes, ConnectionLimiter limiter, MemoryBudget budget) {
        this.routes = routes;
        this.limiter = limiter;
        this.budget = budget;
        this.memory = budget.new Reservation();
    }

    static void addHandlers(
            Channel channel,
            @Nullable SslContext tls,
            GatewayRoutes routes,
            ConnectionLimiter limiter,
            MemoryBudget budget) {
        var connection = new HttpConnection(routes, limiter, budget);
        if (tls != null) {
            channel.pipeline().addLast(connection.closeDeferrer, tls.newHandler(channel.alloc()));
        }
        // Only a response counts as activity, so a slowly sent request also times out.
        // HttpServerCodec would close a connection with over 128 pipelined requests.
        channel.pipeline()
                .addLast(
                        new IdleStateHandler(0, IDLE_TIMEOUT_SECONDS, 0),
                        connection.new HeadCounter(),
                        new HttpRequestDecoder(),
                        new HttpResponseEncoder(),
                        new HttpServerExpectContinueHandler(),
                        connection);
        limiter.addConnection(channel);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        if (message instanceof HttpRequest request) {
            head = request;
        } else if (message instanceof HttpContent content) {
            contentBytes += content.content().readableBytes();
        }
        HttpRequest request = Objects.requireNonNull(head);
        try {
            if (message.decoderResult().isFailure()) {
                HttpUtil.setKeepAlive(request, false);
                throw new RequestException(Code.INVALID_REQUEST, "Malformed or oversized HTTP request");
            } else if (message instanceof HttpRequest) {
                acceptHead(context, request);
            }
            if (handler != null && message instanceof HttpContent content) {
                checkBodySize((long) body.getSize() + content.content().readableBytes());
                memory.addBytes(content.content().readableBytes());
                body.writeBytes(ByteBufUtil.getBytes(content.content()));
                if (message instanceof LastHttpContent) {
                    queueRequest(context, request, handler, body.toByteArray());
                }
            }
        } catch (RequestException refusal) {
            queueRequest(
                    context,
                    request,
                    (bytes, reservation, executor) -> CompletableFuture.failedFuture(refusal),
                    new byte[0]);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        hasInputEnded |= event instanceof ChannelInputShutdownEvent;
        if (event instanceof IdleStateEvent || (hasInputEnded && requests.isEmpty())) {
            context.close();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        memory.release();
        requests.forEach(request -> request.memory.release());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }

    private void acceptHead(ChannelHandlerContext context, HttpRequest request) {
        GatewayRoutes.Route route = routes.selectRoute(
                request.method().name(), getPath(request), request.headers().get(HttpHeaderNames.AUTHORIZATION, ""));
        if (!route.isAuthenticated()) {
            queueRequest(context, request, route.handler(), new byte[0]);
            return;
        } else if (!isAuthenticated) {
            isAuthenticated = true;
            limiter.markAuthenticated(context.channel());
        }
        checkBodySize(HttpUtil.getContentLength(request, 0L));
        handler = route.handler();
    }

    private static String getPath(HttpRequest request) {
        return new QueryStringDecoder(request.uri()).rawPath();
    }

    private static void checkBodySize(long byteCount) {
        if (byteCount > MAX_BODY_BYTES) {
            throw new RequestException(
                    Code.REQUEST_TOO_LARGE, "The body must not exceed %d bytes".formatted(MAX_BODY_BYTES));
        }
    }

    private void queueRequest(
            ChannelHandlerContext context,
            HttpRequest requestHead,
            GatewayRoutes.Handler requestHandler,
            byte[] bytes) {
        var request = new QueuedRequest(requestHead, requestHandler, bytes, memory);
        memory = budget.new Reservation();
        handler = null;
        body = new ByteWriter(0);
        requests.add(request);
        if (requests.size() == 1) {
            answerRequest(context, request);
        } else {
            context.channel().config().setAutoRead(false);
        }
    }

    private void answerRequest(ChannelHandlerContext context, QueuedRequest request) {
        CompletableFuture.completedFuture(request.body)
                .thenCompose(bytes -> request.handler.handleBody(bytes, request.memory, context.executor()))
                .exceptionally(routes::reportFailure)
                .thenAccept(response -> context.writeAndFlush(createMessage(request.head, response))
                        .addListener(write -> {
                            if (write.isSuccess() && HttpUtil.isKeepAlive(request.head)) {
                                finishRequest(context);
                            } else {
                                context.close();
                            }
                        }));
    }

    private void finishRequest(ChannelHandlerContext context) {
        requests.remove().memory.release();
        if (requests.isEmpty() && hasInputEnded) {
            context.close();
        } else if (requests.isEmpty()) {
            context.channel().config().setAutoRead(true);
            closeDeferrer.resumeInput();
        } else {
            context.executor().execute(() -> answerRequest(context, requests.element()));
        }
    }

    private static FullHttpResponse createMessage(HttpRequest request, GatewayResponse response) {
        HttpResponseStatus status = HttpResponseStatus.valueOf(response.statusCode());
        ByteBuf content = request.method().equals(HttpMethod.HEAD)
                ? Unpooled.EMPTY_BUFFER
                : Unpooled.wrappedBuffer(response.body());
        FullHttpResponse message = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, content);
        message.headers()
                .set(
                        HttpHeaderNames.CONNECTION,
                        HttpUtil.isKeepAlive(request) ? HttpHeaderValues.KEEP_ALIVE : HttpHeaderValues.CLOSE)
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                .set(HttpHeaderNames.CONTENT_TYPE, response.contentType())
                .setInt(HttpHeaderNames.CONTENT_LENGTH, response.body().length);
        if (status.equals(HttpResponseStatus.UNAUTHORIZED)) {
            message.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
        } else if (status.equals(HttpResponseStatus.METHOD_NOT_ALLOWED)) {
            message.headers()
                    .set(HttpHeaderNames.ALLOW, String.join(", ", GatewayRoutes.listMethods(getPath(request))));
        }
        return message;
    }

    /** Precedes the decoder, and reports what that may hold for a client without a token. */
    private final class HeadCounter extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            int byteCount = ((ByteBuf) message).readableBytes();
            contentBytes = 0;
            context.fireChannelRead(message);
            if (!isAuthenticated) {
                limiter.addHeadBytes(context.channel(), byteCount - contentBytes);
            }
        }
    }
}
