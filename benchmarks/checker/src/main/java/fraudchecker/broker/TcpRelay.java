package fraudchecker.broker;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Forwards the connections of one address to another, on daemon threads. */
final class TcpRelay implements AutoCloseable {
    private interface SocketAction {
        void run() throws IOException;
    }

    private final ServerSocket listener = new ServerSocket();
    private final Set<Socket> clients = ConcurrentHashMap.newKeySet();
    private volatile boolean isConnected = true;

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

    @Override
    public void close() throws IOException {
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

    private static void copyBytes(Socket source, Socket destination) throws IOException {
        try (destination) {
            destination.setTcpNoDelay(true);
            source.getInputStream().transferTo(destination.getOutputStream());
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
