package io.keylane.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.node.security.ClusterCredentials;
import io.keylane.protocol.message.TrafficClass;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** A blocking connection that can send what a transport would not. */
final class RawClient implements AutoCloseable {
    private final Socket socket;

    RawClient(Socket socket) throws IOException {
        this.socket = socket;
        socket.setSoTimeout(60_000);
    }

    RawClient(TestNode server) throws IOException {
        this(new Socket(InetAddress.getByName(server.endpoint.host()), server.endpoint.port()));
    }

    static byte[] toBytes(ByteBuf frame) {
        byte[] bytes = ByteBufUtil.getBytes(frame);
        frame.release();
        return bytes;
    }

    void authenticate(ClusterCredentials credentials, String name, String serverName) throws IOException {
        Handshake handshake =
                new Handshake(credentials, new Handshake.Identity(name, 1), serverName, TrafficClass.CONTROL);
        Consumer<byte[]> output = payload -> sendBytes(toBytes(Frames.encodePayload(payload)));
        handshake.start(output);
        assertThat(handshake.handleFrame(readPayload(), output)).isNull();
        assertThat(handshake.handleFrame(readPayload(), output)).isNotNull();
    }

    void sendBytes(byte[] bytes) {
        try {
            socket.getOutputStream().write(bytes);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    void sendPacketHeader(long sequenceNumber) {
        sendBytes(toBytes(Frames.encodePayload(
                ByteBuffer.allocate(2 * Long.BYTES).putLong(sequenceNumber).array())));
    }

    void endOutput() throws IOException {
        socket.shutdownOutput();
    }

    /** Throws if the server keeps the connection open. */
    void waitForClose() throws IOException {
        try {
            socket.getInputStream().transferTo(OutputStream.nullOutputStream());
        } catch (SocketException reset) {
            assertThat(reset).hasMessageContaining("reset");
        }
    }

    private byte[] readPayload() throws IOException {
        DataInputStream input = new DataInputStream(socket.getInputStream());
        int length = input.readInt();
        input.skipNBytes(Frames.HEADER_BYTES - Integer.BYTES);
        return input.readNBytes(length);
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
