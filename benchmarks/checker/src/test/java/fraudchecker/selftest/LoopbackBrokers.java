package fraudchecker.selftest;

import fraudchecker.Main;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Three replicated brokers, each a process of the command {@code broker}. */
final class LoopbackBrokers implements AutoCloseable {
    private static final int BROKER_COUNT = 3;

    /** Below the ephemeral range, and apart from the ports of other modules' tests. */
    private static final int FIRST_PORT = 9_300;

    private final List<Process> processes = new ArrayList<>();
    private final List<Integer> ports = IntStream.iterate(FIRST_PORT, port -> port + 2)
            .filter(port -> isFree(port) && isFree(port + 1))
            .limit(BROKER_COUNT)
            .boxed()
            .toList();

    void startBrokers(Path directory) throws IOException {
        for (int port : ports) {
            processes.add(new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-Xmx512m",
                            "-XX:TieredStopAtLevel=1",
                            "-XX:+UseSerialGC",
                            "-cp",
                            System.getProperty("java.class.path"),
                            Main.class.getName(),
                            "broker",
                            "--port",
                            Integer.toString(port),
                            "--brokers",
                            getAddresses(),
                            "--data",
                            directory.resolve("broker-" + port).toString())
                    .redirectError(directory.resolve(port + ".log").toFile())
                    .start());
        }
        for (Process process : processes) {
            if (process.inputReader(StandardCharsets.UTF_8)
                    .lines()
                    .noneMatch(line -> line.contains("\"ready\":true"))) {
                throw new IOException("A broker ended before it was ready; see the logs in " + directory);
            }
        }
    }

    String getAddresses() {
        return ports.stream().map(port -> "127.0.0.1:" + port).collect(Collectors.joining(","));
    }

    @Override
    public void close() {
        processes.forEach(process -> process.destroyForcibly().onExit().join());
    }

    private static boolean isFree(int port) {
        try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return socket.isBound();
        } catch (IOException inUse) {
            return false;
        }
    }
}
