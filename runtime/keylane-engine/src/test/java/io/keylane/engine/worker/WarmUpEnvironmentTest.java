package io.keylane.engine.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.StorageMessage.Client;
import io.keylane.protocol.message.StorageMessage.ReadRequest;
import io.keylane.protocol.message.StorageMessage.ReadResponse;
import io.keylane.protocol.message.StorageMessage.Status;
import io.keylane.protocol.runtime.Environment;
import io.keylane.protocol.testing.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WarmUpEnvironmentTest {
    private static final Client CLIENT = new Client(1, 4, 3);

    private final List<Client> requestClients = new ArrayList<>();
    private final List<Client> responseClients = new ArrayList<>();
    private final Environment network = new ForwardingEnvironment(new SimulatedCluster(1).startNode("worker")) {
        @Override
        public void sendMessage(String nodeName, Message message) {
            requestClients.add(((ReadRequest) message).client());
        }
    };

    @Test
    void passesOnOnlyResponsesToItsOwnReads() {
        startWarmUpRead(-1);
        WarmUpEnvironment second = startWarmUpRead(0);

        second.handleReadResponse("storage", new ReadResponse(CLIENT, Status.OK, new byte[0]));
        second.handleReadResponse("storage", new ReadResponse(requestClients.get(0), Status.OK, new byte[0]));
        assertThat(responseClients).isEmpty();

        second.handleReadResponse("storage", new ReadResponse(requestClients.get(1), Status.OK, new byte[0]));
        assertThat(responseClients).containsExactly(CLIENT);
    }

    private WarmUpEnvironment startWarmUpRead(long warmUpId) {
        var environment = new WarmUpEnvironment(
                network,
                CheckpointId.INITIAL,
                warmUpId,
                (nodeName, response) -> responseClients.add(response.client()));
        environment.sendMessage("storage", new ReadRequest(CLIENT, CheckpointId.INITIAL, new byte[0]));
        return environment;
    }
}
