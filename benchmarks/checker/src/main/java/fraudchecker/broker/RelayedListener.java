package fraudchecker.broker;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Collectors;

/** A listener of a {@link ReplicatedKafka} whose clients connect through relays, so that a fault can affect them alone. */
public final class RelayedListener {
    private static final String RELAY_HOST = "127.0.0.2";

    private final String name;
    private final List<Integer> ports;
    private final List<TcpRelay> relays = new ArrayList<>();

    /** {@code ports} has one port for each broker. Its relay uses the same one on another address. */
    RelayedListener(String name, List<Integer> ports) throws IOException {
        this.name = name;
        this.ports = List.copyOf(ports);
        for (int port : ports) {
            relays.add(new TcpRelay(
                    new InetSocketAddress(InetAddress.getAllByName(RELAY_HOST)[0], port),
                    new InetSocketAddress(InetAddress.getLoopbackAddress(), port)));
        }
    }

    public String getBootstrapServers() {
        return ports.stream().map(port -> RELAY_HOST + ":" + port).collect(Collectors.joining(","));
    }

    /** While disconnected, the connections to {@code brokerId} fail at once. */
    public void setConnected(int brokerId, boolean isConnected) throws IOException {
        relays.get(ReplicatedKafka.BROKER_IDS.indexOf(brokerId)).setConnected(isConnected);
    }

    /** While suspended, no broker answers. Requests that were sent meanwhile arrive afterwards. */
    public void setSuspended(boolean isSuspended) {
        relays.forEach(relay -> relay.setSuspended(isSuspended));
    }

    void configureBroker(int brokerId, Properties properties) {
        int port = ports.get(ReplicatedKafka.BROKER_IDS.indexOf(brokerId));
        Map.of(
                        "listeners", "://127.0.0.1:" + port,
                        "advertised.listeners", "://" + RELAY_HOST + ":" + port,
                        "listener.security.protocol.map", ":PLAINTEXT")
                .forEach((key, suffix) -> properties.put(key, properties.getProperty(key) + "," + name + suffix));
    }

    void closeRelays() throws IOException {
        for (TcpRelay relay : relays) {
            relay.close();
        }
    }
}
