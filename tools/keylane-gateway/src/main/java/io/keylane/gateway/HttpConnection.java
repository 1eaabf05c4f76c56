package io.keylane.gateway;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.gateway.RequestException.Code;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerExpectContinueHandler;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP/1.1 connection. It authenticates a request before it keeps any of the body, and answers pipelined requests one at a
 * time, so a client that does not read its responses holds only one.
 *
 * <p>Thread ownership: the channel's event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the result of closing.
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
    static final int MAX_BODY_BYTES = 1 << 20;

    private static final int IDLE_TIMEOUT_SECONDS = 120;

    private record QueuedRequest(HttpRequest head, GatewayRoutes.Route route, byte[] body) {}

    private final GatewayRoutes routes;

    /** The first one is being answered. */
    private final ArrayDeque<QueuedRequest> requests = new ArrayDeque<>();

    private @Nullable HttpRequest head;

    /** Null while the body of a refused request is discarded. */
    private GatewayRoutes.@Nullable Route route;

    private ByteWriter body = new ByteWriter(0);

    private HttpConnection(GatewayRoutes routes) {
        this.routes = routes;
    }

    static void addHandlers(Channel channel, GatewayRoutes routes) {
        // Only a response counts as activity, so a slowly sent request also times out.
        channel.pipeline()
                .addLast(
                        new IdleStateHandler(0, IDLE_TIMEOUT_SECONDS, 0),
                        new HttpServerCodec(),
                        new HttpServerExpectContinueHandler(),
                        new HttpConnection(routes));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        if (message instanceof HttpRequest request) {
            head = request;
        }
        HttpRequest request = Objects.requireNonNull(head);
        try {
            if (message.decoderResult().isFailure()) {
                HttpUtil.setKeepAlive(request, false);
                throw new RequestException(Code.INVALID_REQUEST, "Malformed or oversized HTTP request");
            } else if (message instanceof HttpRequest) {
                route = routes.selectRoute(
                        request.method().name(),
                        getPath(request),
                        request.headers().get(HttpHeaderNames.AUTHORIZATION, ""));
                checkBodySize(HttpUtil.getContentLength(request, 0L));
            }
            if (route != null && message instanceof HttpContent content) {
                checkBodySize((long) body.getSize() + content.content().readableBytes());
                body.writeBytes(ByteBufUtil.getBytes(content.content()));
                if (message instanceof LastHttpContent) {
                    queueRequest(context, new QueuedRequest(request, route, body.toByteArray()));
                }
            }
        } catch (RequestException refusal) {
            queueRequest(
                    context,
                    new QueuedRequest(
                            request, (bytes, executor) -> CompletableFuture.failedFuture(refusal), new byte[0]));
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent) {
            context.close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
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

    private void queueRequest(ChannelHandlerContext context, QueuedRequest request) {
        route = null;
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
                .thenCompose(bytes -> request.route.handleBody(bytes, context.executor()))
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
        requests.remove();
        if (requests.isEmpty()) {
            context.channel().config().setAutoRead(true);
        } else {
            context.executor().execute(() -> answerRequest(context, requests.element()));
        }
    }

    private static FullHttpResponse createMessage(HttpRequest request, GatewayResponse response) {
        HttpResponseStatus status = HttpResponseStatus.valueOf(response.statusCode());
        FullHttpResponse message =
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(response.body()));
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
            message.headers().set(HttpHeaderNames.ALLOW, GatewayRoutes.getMethod(getPath(request)));
        }
        return message;
    }
}
