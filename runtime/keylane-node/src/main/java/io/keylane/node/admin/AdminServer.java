package io.keylane.node.admin;

import io.keylane.node.StartupException;
import io.keylane.node.admin.AdminAuthenticator.BearerAccess;
import io.keylane.node.config.CommonSettings;
import io.keylane.node.loop.SocketLoop;
import io.keylane.node.security.ClusterAuthority;
import io.keylane.node.security.ClusterCredentials;
import io.keylane.node.security.ConnectionLimiter;
import io.keylane.node.security.TlsContexts;
import io.keylane.protocol.runtime.EventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.security.cert.CertificateException;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The admin API: one request per connection, each checked by {@link AdminAuthenticator}. It has its own socket thread, so it never
 * delays the main loop, and only an authenticated request occupies a handler thread.
 */
public final class AdminServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(AdminServer.class);
    private static final int MAX_BODY_BYTES = 64 << 10;
    private static final int MAX_CONCURRENT_REQUESTS = 64;
    private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final AdminRoutes routes = new AdminRoutes();
    private final ConnectionLimiter limiter = ConnectionLimiter.createForNode();
    private final AdminAuthenticator authenticator;
    private final Function<Channel, BearerAccess> bearerAccess;
    private final SocketLoop loop;
    private final ExecutorService handlerThreads = new ThreadPoolExecutor(
            0,
            MAX_CONCURRENT_REQUESTS,
            60,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            new DefaultThreadFactory("admin", true));
    private final int port;

    /** Listens on the address of {@code node}, and answers as that node. Until {@link #markStarted}, it answers 503. */
    public AdminServer(
            AdminTarget node,
            ClusterCredentials credentials,
            @Nullable TlsContexts tls,
            Consumer<Throwable> failureHandler) {
        this(
                node.address(),
                new AdminAuthenticator(
                        node.formatIdentity(),
                        credentials.listAdminKeys().get(0),
                        credentials.getMonitorToken(),
                        tls != null),
                createTlsInitializer(credentials, tls),
                channel -> tls != null ? BearerAccess.ALL : getOptionalTlsAccess(channel),
                failureHandler);
    }

    /** Listens on a loopback port for a tool's own monitoring routes, which accept only {@code monitorToken}. It must expire with the tool. */
    public AdminServer(int port, String monitorToken, Consumer<Throwable> failureHandler) {
        this(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
                new AdminAuthenticator("tool", ClusterAuthority.generateSecret(), monitorToken, false),
                channel -> {},
                channel -> BearerAccess.MONITORING,
                failureHandler);
    }

    private AdminServer(
            InetSocketAddress address,
            AdminAuthenticator authenticator,
            Consumer<Channel> tlsInitializer,
            Function<Channel, BearerAccess> bearerAccess,
            Consumer<Throwable> failureHandler) {
        this.authenticator = authenticator;
        this.bearerAccess = bearerAccess;
        loop = new SocketLoop("admin-loop", failureHandler);
        try {
            port = loop.bindPort(
                    address, CommonSettings.ADMIN_PORT.name(), channel -> initializeChannel(channel, tlsInitializer));
        } catch (StartupException exception) {
            loop.close();
            throw exception;
        }
    }

    public int getPort() {
        return port;
    }

    public void addRoute(String method, String path, AdminHandler handler) {
        routes.addRoute(method, path, handler);
    }

    public void markStarted() {
        routes.markStarted();
    }

    @Override
    public void close() {
        loop.close();
        handlerThreads.shutdownNow();
    }

    private static BearerAccess getOptionalTlsAccess(Channel channel) {
        return channel.pipeline().get(SslHandler.class) == null ? BearerAccess.NONE : BearerAccess.MONITORING;
    }

    private static Consumer<Channel> createTlsInitializer(ClusterCredentials credentials, @Nullable TlsContexts tls) {
        if (tls != null) {
            SslContext context = tls.createServerContext();
            return channel -> channel.pipeline().addLast(context.newHandler(channel.alloc()));
        }
        AtomicReference<@Nullable SslContext> loaded = new AtomicReference<>();
        AtomicBoolean isFailureLogged = new AtomicBoolean();
        Supplier<SslContext> loader = () -> {
            try {
                SslContext context = Objects.requireNonNullElseGet(
                        loaded.get(), () -> credentials.loadTlsContexts().createOneWayServerContext());
                loaded.set(context);
                return context;
            } catch (StartupException failure) {
                if (!isFailureLogged.getAndSet(true)) {
                    LOG.warn("The admin port closes HTTPS connections: {}", failure.getMessage());
                }
                throw failure;
            }
        };
        return channel -> channel.pipeline().addLast(new OptionalTlsHandler(loader));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the result of closing.
    private void initializeChannel(Channel channel, Consumer<Channel> tlsInitializer) {
        tlsInitializer.accept(channel);
        RequestHandler handler = new RequestHandler(loop.schedule(REQUEST_TIMEOUT_NANOS, channel::close));
        channel.pipeline()
                .addLast(new ByteCounter(), new HttpServerCodec(), new HttpObjectAggregator(MAX_BODY_BYTES), handler);
        limiter.addConnection(channel);
    }

    /** Precedes the decoder, and reports what that may hold for an unauthenticated client. */
    private final class ByteCounter extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            int byteCount = ((ByteBuf) message).readableBytes();
            context.fireChannelRead(message);
            limiter.addHeadBytes(context.channel(), byteCount);
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The connection closes whether or not a write succeeds.
    private final class RequestHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
        private final EventLoop.ScheduledAction requestTimeout;
        private boolean hasRequest;

        /** The challenge of an accepted signed request. */
        private @Nullable String challenge;

        RequestHandler(EventLoop.ScheduledAction requestTimeout) {
            this.requestTimeout = requestTimeout;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request)
                throws SSLException, CertificateException {
            if (hasRequest) {
                return;
            }
            hasRequest = true;
            if (request.decoderResult().isFailure()) {
                sendResponse(context, AdminResponse.ofError(400, "Malformed or oversized HTTP request"));
            } else if (request.uri().equals(AdminSigner.CHALLENGE_PATH)) {
                FullHttpResponse message = createMessage(AdminResponse.ofJson(200, "{}"));
                authenticator.issueChallenge(
                        request, (InetSocketAddress) context.channel().localAddress(), message.headers());
                context.writeAndFlush(message).addListener(ChannelFutureListener.CLOSE);
            } else if (!authenticator.authenticateRequest(request, bearerAccess.apply(context.channel()))) {
                sendResponse(context, AdminResponse.ofError(401, AdminAuthenticator.REFUSAL));
            } else if (!authenticator.permitsCertificate(
                    request, context.pipeline().get(SslHandler.class))) {
                sendResponse(context, AdminResponse.ofError(403, AdminAuthenticator.ROLE_REFUSAL));
            } else {
                limiter.markAuthenticated(context.channel());
                challenge = request.headers().get(AdminSigner.CHALLENGE_HEADER);
                requestTimeout.cancel();
                submitRequest(context, request.method().name(), request.uri());
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            requestTimeout.cancel();
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
            if (cause instanceof Error) {
                loop.reportFailure(cause);
            }
        }

        private void submitRequest(ChannelHandlerContext context, String method, String uri) {
            try {
                handlerThreads.execute(() -> sendResponse(context, routes.handleRequest(method, uri)));
            } catch (RejectedExecutionException exception) {
                sendResponse(
                        context,
                        AdminResponse.ofError(503, "More than " + MAX_CONCURRENT_REQUESTS + " concurrent requests"));
            }
        }

        private void sendResponse(ChannelHandlerContext context, AdminResponse response) {
            FullHttpResponse message = createMessage(response);
            if (challenge != null) {
                authenticator.signResponse(challenge, response, message.headers());
            }
            context.writeAndFlush(message).addListener(ChannelFutureListener.CLOSE);
        }

        private static FullHttpResponse createMessage(AdminResponse response) {
            ByteBuf body = Unpooled.wrappedBuffer(response.body().getBytes(StandardCharsets.UTF_8));
            HttpResponseStatus status = HttpResponseStatus.valueOf(response.statusCode());
            FullHttpResponse message = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, body);
            message.headers()
                    .set(HttpHeaderNames.CONTENT_TYPE, response.contentType())
                    .setInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes())
                    .set(
                            HttpHeaderNames.CONTENT_SECURITY_POLICY,
                            "default-src 'self'; img-src data:; frame-ancestors 'none'")
                    .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                    .set("x-content-type-options", "nosniff")
                    .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
            if (status.equals(HttpResponseStatus.UNAUTHORIZED)) {
                message.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
            }
            return message;
        }
    }
}
