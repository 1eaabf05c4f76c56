package io.keylane.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AddressCacheTest {
    /** The JVM reads its cache settings once, so this needs a process of its own. */
    @SuppressWarnings("AddressSelection") // Each name has one address.
    public static void main(String[] arguments) throws Exception {
        AddressCache.limitTimeToLive();
        Path hosts = Files.writeString(Path.of(arguments[0]), "127.0.0.2 moved");
        System.out.print(InetAddress.getByName("moved") + " " + new InetSocketAddress("added", 0).isUnresolved());
        Files.writeString(hosts, "127.0.0.3 moved\n127.0.0.4 added");
        Thread.sleep(1100);
        System.out.print(" " + InetAddress.getByName("moved") + " " + InetAddress.getByName("added"));
    }

    @Test
    void resolvesMovedAndAddedHostsAfterOneSecond(@TempDir Path directory) throws Exception {
        Path hosts = directory.resolve("hosts");
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Djdk.net.hosts.file=" + hosts,
                        "-cp",
                        System.getProperty("java.class.path"),
                        AddressCacheTest.class.getName(),
                        hosts.toString())
                .redirectErrorStream(true)
                .start();

        assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                .endsWith("moved/127.0.0.2 true moved/127.0.0.3 added/127.0.0.4");
    }
}
