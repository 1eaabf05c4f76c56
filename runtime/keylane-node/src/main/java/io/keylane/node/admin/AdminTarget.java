package io.keylane.node.admin;

import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.message.Role;
import java.net.InetSocketAddress;

/** The node that an admin request addresses. No other process at {@code address} receives the request. */
public record AdminTarget(String roleName, String nodeName, InetSocketAddress address) {
    /** {@code adminEndpoint} has the coordinator's admin port. */
    public static AdminTarget forCoordinator(NodeEndpoint adminEndpoint) {
        return new AdminTarget(
                Role.COORDINATOR.toString(),
                adminEndpoint.name(),
                InetSocketAddress.createUnresolved(adminEndpoint.host(), adminEndpoint.port()));
    }

    boolean isCoordinator() {
        return roleName.equals(Role.COORDINATOR.toString());
    }

    String formatIdentity() {
        return AdminSigner.formatIdentity(roleName, nodeName);
    }
}
