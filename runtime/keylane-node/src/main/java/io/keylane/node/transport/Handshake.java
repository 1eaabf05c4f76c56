package io.keylane.node.transport;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.node.security.ClusterCredentials;
import io.keylane.protocol.message.ProtocolVersions;
import io.keylane.protocol.message.TrafficClass;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Authenticates one connection, with or without TLS. Each step is a frame:
 *
 * <ol>
 *   <li>the client sends its hello, and the server answers with its own;
 *   <li>the client sends its proof, and the server, if that is valid, answers with its own.
 * </ol>
 *
 * A proof is an HMAC under the cluster secret of the sender's side and both hellos. The hellos hold random nonces and
 * both node names, so a proof cannot be replayed, reflected or relayed to another node.
 */
final class Handshake {
    static final int MAX_FRAME_BYTES = 1024;

    private static final int MAGIC = 0x4b4c414e;
    private static final int NONCE_BYTES = 16;
    private static final SecureRandom RANDOM = new SecureRandom();

    /** A process. {@code incarnation} is random, and distinguishes a restarted node from its predecessor. */
    record Identity(String nodeName, long incarnation) {}

    /** The authenticated peer of a connection, and the traffic class that the client chose. */
    record Result(Identity peer, TrafficClass trafficClass) {}

    private final ClusterCredentials credentials;
    private final @Nullable String expectedServerName;
    private final byte[] localHello;
    private final TrafficClass localClass;
    private byte[] peerHello = new byte[0];
    private @Nullable Result unverifiedResult;

    /** {@code expectedServerName} is null on the server side, where {@code trafficClass} is ignored. */
    Handshake(
            ClusterCredentials credentials,
            Identity local,
            @Nullable String expectedServerName,
            TrafficClass trafficClass) {
        this.credentials = credentials;
        this.expectedServerName = expectedServerName;
        localClass = trafficClass;
        byte[] nonce = new byte[NONCE_BYTES];
        RANDOM.nextBytes(nonce);
        ByteWriter writer = new ByteWriter();
        writer.writeInt(MAGIC);
        ProtocolVersions.SUPPORTED.write(writer);
        writer.writeString(credentials.getClusterId());
        writer.writeString(local.nodeName());
        writer.writeLong(local.incarnation());
        writer.writeString(trafficClass.name());
        writer.writeBytes(nonce);
        localHello = writer.toByteArray();
    }

    void start(Consumer<byte[]> output) {
        if (isClient()) {
            output.accept(localHello);
        }
    }

    /**
     * Handles the peer's next frame, and returns the result if that was its last.
     *
     * @throws MalformedBytesException if the peer is refused
     */
    @Nullable
    Result handleFrame(byte[] frame, Consumer<byte[]> output) {
        if (unverifiedResult == null) {
            peerHello = frame;
            if (!isClient()) {
                // Sent before the check, so that a refused client can also name the cause.
                output.accept(localHello);
            }
            unverifiedResult = parseHello(new ByteReader(frame));
            if (isClient()) {
                output.accept(credentials.computeProof(createTranscript(true)));
            }
            return null;
        }
        if (!credentials.verifyProof(createTranscript(!isClient()), frame)) {
            throw new MalformedBytesException("The peer does not have this cluster's secret");
        }
        if (!isClient()) {
            output.accept(credentials.computeProof(createTranscript(false)));
        }
        return unverifiedResult;
    }

    private boolean isClient() {
        return expectedServerName != null;
    }

    private Result parseHello(ByteReader reader) {
        checkField("magic number", reader.readInt(), MAGIC);
        ProtocolVersions.SUPPORTED.negotiate(ProtocolVersions.read(reader));
        checkField("cluster id", readPrintable(reader), credentials.getClusterId());
        Identity peer = new Identity(readPrintable(reader), reader.readLong());
        if (expectedServerName != null) {
            checkField("node name", peer.nodeName(), expectedServerName);
        }
        String className = readPrintable(reader);
        TrafficClass peerClass = Arrays.stream(TrafficClass.values())
                .filter(candidate -> candidate.name().equals(className))
                .findFirst()
                .orElseThrow(() -> new MalformedBytesException("The peer's traffic class is unknown: " + className));
        checkField("nonce length", reader.getRemainingBytes(), NONCE_BYTES);
        return new Result(peer, isClient() ? localClass : peerClass);
    }

    /** Keeps the control characters of an unauthenticated peer out of the log. */
    private static String readPrintable(ByteReader reader) {
        return reader.readString().replaceAll("[^!-~]", "?");
    }

    private static void checkField(String name, Object actual, Object expected) {
        if (!actual.equals(expected)) {
            throw new MalformedBytesException("The peer's %s is %s, expected %s".formatted(name, actual, expected));
        }
    }

    private byte[] createTranscript(boolean isFromClient) {
        ByteWriter transcript = new ByteWriter();
        transcript.writeByte(isFromClient ? 1 : 0);
        for (byte[] hello : isClient() ? List.of(localHello, peerHello) : List.of(peerHello, localHello)) {
            transcript.writeSizedBytes(hello, 0, hello.length);
        }
        return transcript.toByteArray();
    }
}
