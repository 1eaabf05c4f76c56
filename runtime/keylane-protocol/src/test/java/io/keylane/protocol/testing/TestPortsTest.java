package io.keylane.protocol.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.ref.Reference;
import org.junit.jupiter.api.Test;

final class TestPortsTest {
    @Test
    void skipsUnboundPortThatAnotherInstanceHasTaken() throws IOException {
        var first = new TestPorts(Integer.getInteger("firstPort", 11_900));
        int port = first.takePort();

        try {
            assertThat(new TestPorts(port).takePort()).isGreaterThan(port);
        } finally {
            Reference.reachabilityFence(first);
        }
    }
}
