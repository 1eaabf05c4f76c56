package io.keylane.node.transport;

import com.sun.management.OperatingSystemMXBean;
import io.keylane.node.security.ClusterAuthority;
import io.keylane.node.security.ClusterCredentials;
import io.keylane.node.security.TlsContexts;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.RaftMessage;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.OpenSsl;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Measures the CPU of sender and receiver together, over loopback. Each message is acknowledged with an empty one,
 * which releases the next. Arguments: a new directory, and whether to use TLS.
 */
final class TransportBenchmark {
    private static final OperatingSystemMXBean SYSTEM =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

    private TransportBenchmark() {}

    public static void main(String[] arguments) {
        Path directory = Path.of(arguments[0]);
        ClusterAuthority.createCluster(directory);
        ClusterCredentials credentials = ClusterCredentials.load(directory);
        TlsContexts tls = Boolean.parseBoolean(arguments[1]) ? credentials.loadTlsContexts() : null;
        try (TestNode client = new TestNode("client", 0, credentials, tls, TransportSettings.DEFAULTS);
                TestNode server = new TestNode("server", 0, credentials, tls, TransportSettings.DEFAULTS)) {
            client.transport.registerEndpoint(server.endpoint);
            server.transport.setHandler((name, message) -> server.transport.sendMessage(name, TestNode.createCall(0)));
            System.out.println("epoll=" + Epoll.isAvailable() + " boringssl=" + OpenSsl.isAvailable());
            // Payload bytes, messages in flight, message count. Those in flight must fit the send buffer.
            int[][] cases = {
                {64, 32, 500_000}, {4096, 32, 150_000}, {4096, 1, 10_000}, {1 << 20, 4, 800}, {6 << 20, 2, 150}
            };
            for (int[] parameters : cases) {
                measureMicros(client, parameters[0], parameters[1], 2 * parameters[2]);
                StringBuilder line =
                        new StringBuilder("bytes=%d inFlight=%d CPU us:".formatted(parameters[0], parameters[1]));
                for (int run = 0; run < 3; run++) {
                    line.append(" %.2f".formatted(measureMicros(client, parameters[0], parameters[1], parameters[2])));
                }
                System.out.println(line);
            }
        }
    }

    private static double measureMicros(TestNode client, int payloadBytes, int inFlightCount, int messageCount) {
        Message request = new RaftMessage(0, 0, new byte[payloadBytes]);
        AtomicInteger responseCount = new AtomicInteger();
        Semaphore completion = new Semaphore(0);
        client.transport.setHandler((name, response) -> {
            int count = responseCount.incrementAndGet();
            if (count + inFlightCount <= messageCount) {
                client.transport.sendMessage(name, request);
            } else if (count == messageCount) {
                completion.release();
            }
        });
        long startNanos = SYSTEM.getProcessCpuTime();
        for (int index = 0; index < inFlightCount; index++) {
            client.transport.sendMessage("server", request);
        }
        completion.acquireUninterruptibly();
        return (SYSTEM.getProcessCpuTime() - startNanos) / 1000.0 / messageCount;
    }
}
