package io.keylane.kafka;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;

/** Forwards Kafka connections to a loopback port, and can delay requests, hold one back and change responses. */
final class RequestProxy implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final AtomicReference<CompletableFuture<HeldRequest>> interception = new AtomicReference<>();
    private final AtomicInteger requestCount = new AtomicInteger();
    private final AtomicInteger discardedCount = new AtomicInteger();
    private final Set<Socket> clients = ConcurrentHashMap.newKeySet();
    private final int brokerPort;
    private volatile int targetPort;
    private volatile ToLongFunction<ApiKeys> getDelayMillis = apiKey -> 0;
    private volatile Consumer<AbstractResponse> responseEditor;
    private volatile String editedClientId;
    private volatile boolean isReachable = true;
    private volatile Predicate<byte[]> isHeldFrame = frame -> false;

    /** A request that has not reached the broker. Its client still waits for the response. */
    record HeldRequest(byte[] frame, Socket client, int brokerPort) {
        /** Sends the request to the broker and discards the response. */
        void deliverRequest() throws IOException {
            try (Socket broker = new Socket(InetAddress.getLoopbackAddress(), brokerPort)) {
                broker.getOutputStream().write(frame);
                readFrame(broker);
            }
        }
    }

    private interface SocketLoop {
        void run() throws IOException;
    }

    RequestProxy(int brokerPort) throws IOException {
        this.brokerPort = brokerPort;
        targetPort = brokerPort;
        startThread(() -> {
            while (true) {
                Socket client = listener.accept();
                clients.add(client);
                startThread(() -> forwardRequests(client));
            }
        });
    }

    String getAddress() {
        return "127.0.0.1:" + listener.getLocalPort();
    }

    /** While {@code reachable} is false, each request closes its connection. */
    void setReachable(boolean reachable) {
        isReachable = reachable;
    }

    /** Closes all connections, and forwards later ones to the broker of {@code target}. */
    void redirectConnections(RequestProxy target) throws IOException {
        targetPort = target.brokerPort;
        for (Socket client : clients) {
            client.close();
        }
    }

    void setRequestDelay(ToLongFunction<ApiKeys> delayMillis) {
        getDelayMillis = delayMillis;
    }

    /** {@code editor} sees each response to {@code clientId} first, and may change its data. Null removes it. */
    void setResponseEditor(String clientId, Consumer<AbstractResponse> editor) {
        editedClientId = clientId;
        responseEditor = editor;
    }

    int getAcceptedConnectionCount() {
        return clients.size();
    }

    int getRequestCount() {
        return requestCount.get();
    }

    /** Returns the number of requests that have followed a held one on its connection. */
    int getDiscardedCount() {
        return discardedCount.get();
    }

    CompletableFuture<HeldRequest> holdNextRequest(ApiKeys apiKey) {
        return holdNextRequest(apiKey, text -> true);
    }

    /** {@code matchesText} receives one character for each byte of a request. */
    CompletableFuture<HeldRequest> holdNextRequest(ApiKeys apiKey, Predicate<String> matchesText) {
        isHeldFrame = frame -> ByteBuffer.wrap(frame).getShort(Integer.BYTES) == apiKey.id
                && matchesText.test(new String(frame, StandardCharsets.ISO_8859_1));
        CompletableFuture<HeldRequest> future = new CompletableFuture<>();
        interception.set(future);
        return future;
    }

    private void forwardRequests(Socket client) throws IOException {
        try (client;
                Socket broker = new Socket(InetAddress.getLoopbackAddress(), targetPort)) {
            client.setTcpNoDelay(true);
            Queue<byte[]> unansweredFrames = new ConcurrentLinkedQueue<>();
            startThread(() -> {
                try (client) {
                    while (true) {
                        byte[] response = readFrame(broker);
                        client.getOutputStream().write(editResponse(unansweredFrames.remove(), response));
                    }
                }
            });
            for (byte[] frame = readFrame(client); isReachable; frame = readFrame(client)) {
                requestCount.incrementAndGet();
                CompletableFuture<HeldRequest> future = isHeldFrame.test(frame) ? interception.getAndSet(null) : null;
                if (future == null) {
                    ApiKeys apiKey = ApiKeys.forId(ByteBuffer.wrap(frame).getShort(Integer.BYTES));
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(getDelayMillis.applyAsLong(apiKey)));
                    unansweredFrames.add(frame);
                    broker.getOutputStream().write(frame);
                } else {
                    future.complete(new HeldRequest(frame, client, brokerPort));
                    // A later request of this connection must not overtake it.
                    while (true) {
                        readFrame(client);
                        discardedCount.incrementAndGet();
                    }
                }
            }
        }
    }

    private byte[] editResponse(byte[] requestFrame, byte[] responseFrame) {
        Consumer<AbstractResponse> editor = responseEditor;
        if (editor == null) {
            return responseFrame;
        }
        RequestHeader header = RequestHeader.parse(ByteBuffer.wrap(requestFrame).position(Integer.BYTES));
        var response =
                AbstractResponse.parseResponse(ByteBuffer.wrap(responseFrame).position(Integer.BYTES), header);
        if (header.clientId().equals(editedClientId)) {
            editor.accept(response);
        }
        ResponseHeader responseHeader = header.toResponseHeader();
        ByteBuffer bytes = RequestUtils.serialize(
                responseHeader.data(), responseHeader.headerVersion(), response.data(), header.apiVersion());
        return ByteBuffer.allocate(Integer.BYTES + bytes.remaining())
                .putInt(bytes.remaining())
                .put(bytes)
                .array();
    }

    private static byte[] readFrame(Socket socket) throws IOException {
        DataInputStream input = new DataInputStream(socket.getInputStream());
        int length = input.readInt();
        byte[] frame =
                ByteBuffer.allocate(Integer.BYTES + length).putInt(length).array();
        input.readFully(frame, Integer.BYTES, length);
        return frame;
    }

    private static void startThread(SocketLoop loop) {
        Thread thread = new Thread(() -> {
            try {
                loop.run();
            } catch (IOException expected) {
                // Each loop ends when its socket closes.
            }
        });
        thread.setDaemon(true);
        thread.start();
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }
}
