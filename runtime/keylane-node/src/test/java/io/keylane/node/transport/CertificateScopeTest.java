package io.keylane.node.transport;

import static io.keylane.node.Await.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.node.security.CertificateScope;
import io.keylane.node.security.ClusterAuthority;
import io.keylane.node.security.ClusterCredentials;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.message.EditMessage;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.Role;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class CertificateScopeTest extends TransportFixture {
    private static final Message SEGMENT = TestNode.createBulkMessage(new byte[1]);
    private static final Message EDIT = new EditMessage.EditRequest("job", 1, null, 0, 0, null, null, null);
    private static final Message DELETION = new EditMessage.JobDeletion(1);

    @TempDir
    Path target;

    static Stream<Arguments> listSenders() {
        return Stream.of(
                Arguments.of(Role.WORKER, List.of(), "worker-0", SEGMENT, true),
                Arguments.of(Role.WORKER, List.of(), "coordinator-0", SEGMENT, false),
                Arguments.of(Role.WORKER, List.of("worker-0"), "worker-0", SEGMENT, true),
                Arguments.of(Role.WORKER, List.of("worker-0"), "worker-1", SEGMENT, false),
                Arguments.of(Role.WORKER, List.of("worker-0"), "tool-1", SEGMENT, false),
                Arguments.of(Role.WORKER, List.of(), "tool-1", EDIT, false),
                Arguments.of(Role.WORKER, List.of(), "worker-0", DELETION, false),
                Arguments.of(Role.STORAGE, List.of(), "storage-1", SEGMENT, false),
                Arguments.of(Role.STORAGE, List.of(), "storage-1", TestNode.createCall(1), false),
                Arguments.of(Role.ADMIN, List.of("worker-0"), "tool-1", EDIT, true),
                Arguments.of(Role.COORDINATOR, List.of(), "coordinator-0", DELETION, true));
    }

    @ParameterizedTest(name = "{index}: role={0} nodeNames={1} senderName={2}")
    @MethodSource("listSenders")
    void deliversOnlyMessagesWithinScopeOfSender(
            Role role, List<String> nodeNames, String senderName, Message message, boolean isPermitted)
            throws InterruptedException {
        TestNode receiver = startNode("receiver", true);
        receiver.sockets.setCoordinators(List.of(new NodeEndpoint("coordinator-0", "", 0)));
        TestNode sender = startRestrictedNode(senderName, new CertificateScope(Set.of(role), nodeNames));
        sender.transport.registerEndpoint(receiver.endpoint);
        sender.transport.sendMessage("receiver", message);

        if (isPermitted) {
            assertThat(takeNext(receiver.otherMessages)).hasSameClassAs(message);
        } else {
            assertThat(takeNext(sender.disconnects)).isEqualTo("receiver");
            assertThat(receiver.otherMessages).isEmpty();
            assertThat(receiver.callIds).isEmpty();
        }
    }

    @Test
    void sendsNothingToServerWithoutRoleOfItsName() throws InterruptedException {
        TestNode server = startRestrictedNode("coordinator-0", new CertificateScope(Set.of(Role.WORKER), List.of()));
        TestNode client = startNode("coordinator-1", true);
        client.sockets.setCoordinators(List.of(server.endpoint));

        client.sendCall(server, 1);

        assertThat(takeNext(client.disconnects)).isEqualTo("coordinator-0");
        assertThat(server.callIds).isEmpty();
    }

    private TestNode startRestrictedNode(String name, CertificateScope scope) {
        ClusterAuthority.issueCredentials(directory.resolve("own"), target, name, List.of(), scope);
        ClusterCredentials issued = ClusterCredentials.load(target);
        return startNode(name, 0, issued, issued.loadTlsContexts());
    }
}
