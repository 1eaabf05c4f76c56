package io.keylane.node.transport;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.node.loop.SocketLoop;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.MessageCodec;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * One TCP connection: first the {@link Handshake}, then messages and pings (empty frames) in both directions.
 * Invalid input closes it and nothing else. Thread ownership: the main loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, which channelInactive reports.
final class Connection extends ChannelInboundHandlerAdapter {
    private static final byte[] PING = new byte[0];

    /** Why a connection ended. A timeout is no evidence that the peer's process has ended. */
    record Closure(String reason, boolean isTimeout) {}

    interface Listener {
        void handleEstablished(Connection connection, Handshake.Result result);

        void handleMessage(String senderName, Message message);

        /** Called once. {@code result} is null if the handshake did not complete. */
        void handleClosed(Connection connection, Handshake.@Nullable Result result, Closure closure);
    }

    private final Channel channel;
    private final SocketLoop loop;
    private final TransportSettings settings;
    private final Handshake handshake;
    private final Listener listener;
    private final FrameDecoder decoder = new FrameDecoder();
    private Handshake.@Nullable Result result;
    private int silentIntervalCount;
    private boolean hasSentInInterval;
    private boolean isTransferring;
    private boolean isClosed;

    Connection(Channel channel, SocketLoop loop, TransportSettings settings, Handshake handshake, Listener listener) {
        this.channel = channel;
        this.loop = loop;
        this.settings = settings;
        this.handshake = handshake;
        this.listener = listener;
    }

    /** Takes ownership of {@code frame}. It leaves at the next {@link #flush}. */
    ChannelFuture writeFrame(ByteBuf frame) {
        hasSentInInterval = true;
        return channel.write(frame);
    }

    void flush() {
        channel.flush();
    }

    /** Called once per ping interval. */
    void checkLiveness() {
        if (++silentIntervalCount > settings.maxSilentPingIntervals()) {
            String reason = result == null ? "Handshake timed out" : "The peer sent no ping";
            close(new Closure(reason, true));
            return;
        }
        if (result != null && !hasSentInInterval && channel.isWritable()) {
            sendPayload(PING);
        }
        hasSentInInterval = false;
    }

    void close(Closure closure) {
        if (!isClosed) {
            isClosed = true;
            updateTransfer();
            if (!loop.isShutDown()) {
                listener.handleClosed(this, result, closure);
            }
            channel.close();
        }
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        handshake.start(this::sendPayload);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object data) {
        ByteBuf input = (ByteBuf) data;
        try {
            while (input.isReadable() && !isClosed && !loop.isShutDown()) {
                readFrame(input);
            }
        } catch (MalformedBytesException exception) {
            close(new Closure(String.valueOf(exception.getMessage()), false));
        } catch (Throwable failure) {
            loop.reportFailure(failure);
        } finally {
            input.release();
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        updateTransfer();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        updateTransfer();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        closeFromCallback("Closed by the peer");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof Error) {
            loop.reportFailure(cause);
        } else if (cause.getCause() instanceof SSLException) {
            // The message of a non-TLS record holds its bytes.
            closeFromCallback("TLS failed (%s); check cluster.tls and the security directory on both nodes"
                    .formatted(cause.getCause().getClass().getSimpleName()));
        } else {
            closeFromCallback(cause.toString());
        }
    }

    /** Tells the loop whether a message is partly received or much is waiting to be sent. */
    private void updateTransfer() {
        if (isTransferring != (!isClosed && (decoder.hasPartialFrame() || !channel.isWritable()))) {
            isTransferring = !isTransferring;
            if (isTransferring) {
                loop.beginTransfer();
            } else {
                loop.endTransfer();
            }
        }
    }

    /** Netty would only log an exception from the listener. */
    private void closeFromCallback(String reason) {
        try {
            close(new Closure(reason, false));
        } catch (Throwable failure) {
            loop.reportFailure(failure);
        }
    }

    private void readFrame(ByteBuf input) {
        if (result == null) {
            ByteReader frame = decoder.readFrame(input, Handshake.MAX_FRAME_BYTES);
            if (frame != null) {
                result = handshake.handleFrame(frame.readBytes(frame.getRemainingBytes()), this::sendPayload);
            }
            if (result != null) {
                silentIntervalCount = 0;
                listener.handleEstablished(this, result);
            }
            return;
        }
        silentIntervalCount = 0;
        ByteReader frame = decoder.readFrame(input, Frames.MAX_MESSAGE_BYTES);
        if (frame != null && frame.getRemainingBytes() > 0) {
            listener.handleMessage(result.peer().nodeName(), MessageCodec.readMessage(frame));
        }
    }

    private void sendPayload(byte[] payload) {
        channel.writeAndFlush(Frames.encodePayload(payload));
    }
}
