package io.keylane.protocol.testing;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;

/**
 * Hands out loopback ports that stay free until a test binds them. They are below the ephemeral range, from which any
 * outgoing connection could take one. Modules that are tested at the same time use different ranges.
 */
public final class TestPorts {
    private int nextPort;

    public TestPorts(int firstPort) {
        nextPort = firstPort;
    }

    public synchronized int takePort() throws IOException {
        while (true) {
            try (ServerSocket socket = new ServerSocket(nextPort++, 1, InetAddress.getLoopbackAddress())) {
                return socket.getLocalPort();
            } catch (BindException inUse) {
                // Another process listens there.
            }
        }
    }
}
