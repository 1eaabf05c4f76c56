package io.keylane.protocol.testing;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;

/**
 * Hands out loopback ports that stay free until a test binds them. They are below the ephemeral range, from which any
 * outgoing connection could take one. Modules that are tested at the same time use different ranges.
 */
public final class TestPorts {
    /** The UDP socket of a port's number excludes other processes that use this class, also while a test restarts its server. */
    private final List<DatagramSocket> reservations = new ArrayList<>();

    private int nextPort;

    public TestPorts(int firstPort) {
        nextPort = firstPort;
    }

    public synchronized int takePort() throws IOException {
        while (true) {
            int port = nextPort++;
            try {
                reservations.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
                new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
                return port;
            } catch (BindException inUse) {
                // Another process has reserved the port, or listens there.
            }
        }
    }
}
