package fraudchecker.broker;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Forwards the connections of one address to another, on daemon threads. */
final class TcpRelay implements AutoCloseable {
    private interface SocketAction {
        void run() throws IOException;
    }

    private static final int BUFFER_BYTES = 64 << 10;

    private final ServerSocket listener = new ServerSocket();
    private final Set<Socket> clients = ConcurrentHashMap.newKeySet();
    private volatile boolean isConnected = true;
    private volatile CompletableFuture<Void> resumption = CompletableFuture.completedFuture(null);

    TcpRelay(InetSocketAddress address, InetSocketAddress target) throws IOException {
        listener.bind(address);
        startThread(() -> {
            while (true) {
                Socket client = listener.accept();
                startThread(() -> serveClient(client, target));
            }
        });
    }

    /** While disconnected, the relay closes all open and new connections. */
    void setConnected(boolean isNowConnected) throws IOException {
        isConnected = isNowConnected;
        if (!isNowConnected) {
            for (Socket client : clients) {
                client.close();
            }
        }
    }

    /** While suspended, the relay keeps its connections open and forwards nothing, as in a network partition. */
    synchronized void setSuspended(boolean isSuspended) {
        if (!isSuspended) {
            resumption.complete(null);
        } else if (resumption.isDone()) {
            resumption = new CompletableFuture<>();
        }
    }

    @Override
    public void close() throws IOException {
        setSuspended(false);
        listener.close();
        setConnected(false);
    }

    private void serveClient(Socket client, InetSocketAddress target) throws IOException {
        clients.add(client);
        try (client;
                Socket server = new Socket(target.getAddress(), target.getPort())) {
            if (isConnected) {
                startThread(() -> copyBytes(server, client));
                copyBytes(client, server);
            }
        } finally {
            clients.remove(client);
        }
    }

    private void copyBytes(Socket source, Socket destination) throws IOException {
        try (destination) {
            destination.setTcpNoDelay(true);
            byte[] buffer = new byte[BUFFER_BYTES];
            for (int length; (length = source.getInputStream().read(buffer)) >= 0; ) {
                resumption.join();
                destination.getOutputStream().write(buffer, 0, length);
            }
        }
    }

    private static void startThread(SocketAction action) {
        Thread thread = new Thread(
                () -> {
                    try {
                        action.run();
                    } catch (IOException expected) {
                        // Each action ends when one of its sockets closes.
                    }
                },
                "tcp-relay");
        thread.setDaemon(true);
        thread.start();
    }
}
