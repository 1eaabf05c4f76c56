package io.keylane.node.transport;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.node.loop.SocketLoop;
import io.keylane.node.security.CertificateScope;
import io.keylane.protocol.channel.Connection;
import io.keylane.protocol.channel.ConnectionListener;
import io.keylane.protocol.channel.Payload;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.MessageCodec;
import io.keylane.protocol.message.Role;
import io.keylane.protocol.message.TrafficClass;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import java.security.cert.CertificateException;
import java.util.Objects;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * One TCP connection: first the {@link Handshake}, then packets in both directions. A packet is a frame with the
 * sequence number and the acknowledged number (8 bytes each), followed by a message frame unless the former is 0.
 * Invalid input closes it and nothing else. Thread ownership: the main loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, which channelInactive reports.
final class SocketConnection extends ChannelInboundHandlerAdapter implements Connection {
    private static final int PACKET_HEADER_BYTES = 2 * Long.BYTES;

    private static final int MAX_OUTPUT_BYTES = 64 << 10;

    /** Why a connection ended. A timeout is no evidence that the peer's process has ended. */
    record Closure(String reason, boolean isTimeout) {}

    interface Listener {
        ConnectionListener handleEstablished(SocketConnection connection, Handshake.Result result);

        NetworkFaults getFaults();

        boolean isCoordinatorName(String nodeName);

        /** Called once. {@code result} is null if the handshake did not complete. */
        void handleClosed(Handshake.@Nullable Result result, Closure closure);
    }

    private final Channel channel;
    private final SocketLoop loop;

    private final Handshake handshake;
    private final Listener listener;
    private final FrameDecoder decoder = new FrameDecoder();
    /** The headers and small messages since the last write to {@code channel}. */
    private final ByteWriter output = new ByteWriter();

    private CertificateScope peerScope = CertificateScope.UNRESTRICTED;
    private Handshake.@Nullable Result result;
    private @Nullable ConnectionListener packetListener;

    /** The sequence number of the message in the next frame, or 0 if that is a packet header. */
    private long nextSequenceNumber;

    // After an injected fault has dropped a packet, the rest of that direction is dropped too, until the channel times
    // out.
    private boolean isInputCut;
    private boolean isOutputCut;

    private boolean isClosed;

    SocketConnection(Channel channel, SocketLoop loop, Handshake handshake, Listener listener) {
        this.channel = channel;
        this.loop = loop;

        this.handshake = handshake;
        this.listener = listener;
    }

    @Override
    public void writePacket(long sequenceNumber, long acknowledgedNumber, @Nullable Payload payload) {
        isOutputCut = isOutputCut || listener.getFaults().dropTo().contains(getPeerName());
        if (!isOutputCut) {
            int start = Frames.beginFrame(output);
            output.writeLong(sequenceNumber);
            output.writeLong(acknowledgedNumber);
            Frames.endFrame(output, start);
            if (payload instanceof EncodedMessage message) {
                writeMessage(message.frame());
            }
        }
    }

    @Override
    public void flush() {
        writeOutput();
        channel.flush();
    }

    @Override
    public void close(String reason) {
        close(new Closure(reason, true));
    }

    void expireHandshake() {
        if (result == null) {
            close("Handshake timed out");
        }
    }

    void close(Closure closure) {
        if (!isClosed) {
            isClosed = true;
            if (!loop.isShutDown()) {
                listener.handleClosed(result, closure);
                if (packetListener != null) {
                    packetListener.handleClose(closure.isTimeout() || checkInputCut());
                }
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
            if (packetListener != null && decoder.hasPartialFrame() && !checkInputCut()) {
                packetListener.handlePartialPacket();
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
        // Only reads come in many small packets. The rest of a large message is not delayed, nor a gateway's lookup.
        if (result != null
                && result.trafficClass() == TrafficClass.REQUEST
                && !decoder.hasPartialFrame()
                && !getPeerName().startsWith(CertificateScope.TOOL_NAME_PREFIX)) {
            loop.pauseUntilNextBatch(channel);
        }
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

    /** Netty may call back within a write, and would only log an exception from the listeners. */
    private void closeFromCallback(String reason) {
        loop.execute(() -> close(new Closure(reason, false)));
    }

    private void readFrame(ByteBuf input) {
        if (packetListener == null) {
            ByteReader frame = decoder.readFrame(input, Handshake.MAX_FRAME_BYTES);
            if (frame != null) {
                handleHandshakeFrame(frame.readBytes(frame.getRemainingBytes()));
            }
            return;
        }
        if (checkInputCut()) {
            // The length limit of a frame depends on the preceding header, so dropped input is not decoded.
            input.skipBytes(input.readableBytes());
            return;
        }
        ByteReader frame =
                decoder.readFrame(input, nextSequenceNumber == 0 ? PACKET_HEADER_BYTES : Frames.MAX_MESSAGE_BYTES);
        if (frame == null) {
            return;
        }
        if (nextSequenceNumber == 0) {
            nextSequenceNumber = frame.readLong();
            packetListener.handleAcknowledgment(frame.readLong());
        } else {
            long sequenceNumber = nextSequenceNumber;
            nextSequenceNumber = 0;
            packetListener.handlePayload(sequenceNumber, frame.getRemainingBytes(), () -> readMessage(frame));
        }
    }

    private void handleHandshakeFrame(byte[] frame) {
        Handshake.Result authenticated = handshake.handleFrame(frame, this::sendPayload);
        if (authenticated == null) {
            return;
        }
        String peerName = authenticated.peer().nodeName();
        peerScope = readPeerScope();
        String violation =
                peerScope.findViolation(peerName, listener.isCoordinatorName(peerName) ? Role.COORDINATOR : null);
        if (violation != null) {
            throw new MalformedBytesException(violation);
        }
        result = authenticated;
        packetListener = listener.handleEstablished(this, authenticated);
    }

    private CertificateScope readPeerScope() {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        try {
            return tls == null ? CertificateScope.UNRESTRICTED : CertificateScope.fromPeer(tls);
        } catch (SSLException | CertificateException exception) {
            throw new MalformedBytesException("Cannot read the peer's certificate: " + exception);
        }
    }

    private Message readMessage(ByteReader frame) {
        Message message = MessageCodec.readMessage(frame);
        if (!peerScope.permitsMessage(message)) {
            throw new MalformedBytesException("The peer's certificate has roles=%s, but a %s requires one of %s"
                    .formatted(peerScope.roles(), message.getClass().getSimpleName(), Role.getSenders(message)));
        }
        return message;
    }

    private void writeMessage(ByteBuf frame) {
        if (frame.hasArray() && output.getSize() < MAX_OUTPUT_BYTES) {
            output.writeBytes(frame.array(), frame.arrayOffset(), frame.readableBytes());
        } else {
            writeOutput();
            channel.write(frame.retainedSlice());
        }
    }

    private void writeOutput() {
        if (output.getSize() > 0) {
            ByteBuf buffer = Frames.copyToDirectBuffer(output);
            output.truncate(0);
            channel.write(buffer);
        }
    }

    private boolean checkInputCut() {
        isInputCut = isInputCut || listener.getFaults().dropFrom().contains(getPeerName());
        return isInputCut;
    }

    private String getPeerName() {
        return Objects.requireNonNull(result).peer().nodeName();
    }

    private void sendPayload(byte[] payload) {
        channel.writeAndFlush(Frames.encodePayload(payload));
    }
}
