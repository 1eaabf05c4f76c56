package io.keylane.launcher.process;

import io.keylane.node.StartupException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.stream.IntStream;

/** Finds unused TCP ports on the loopback interface. */
public final class LoopbackPorts {
    /** Linux assigns the ports from here on to outgoing connections, which could take the port of a dead node. */
    private static final int FIRST_EPHEMERAL_PORT = 32768;

    private LoopbackPorts() {}

    public static boolean isFree(int port) {
        try (var socket = new ServerSocket()) {
            socket.setReuseAddress(true);
            socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
            return true;
        } catch (IOException exception) {
            return false;
        }
    }

    /** Returns the first port of the first free block of {@code portCount} ports, in steps from {@code firstPort}. */
    public static int findFreeBlock(int firstPort, int portCount) {
        return IntStream.iterate(firstPort, port -> port + portCount <= FIRST_EPHEMERAL_PORT, port -> port + portCount)
                .filter(port -> IntStream.range(port, port + portCount).allMatch(LoopbackPorts::isFree))
                .findFirst()
                .orElseThrow(() -> new StartupException(
                        "No %d consecutive ports from %d are free".formatted(portCount, firstPort)));
    }
}
