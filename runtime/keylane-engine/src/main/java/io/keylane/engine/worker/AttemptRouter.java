package io.keylane.engine.worker;

import io.keylane.protocol.Placement;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.ExchangeMessage;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.message.TrafficClass;
import io.keylane.protocol.runtime.Transport;

/** Passes messages and network events to the parts of one {@link Attempt}. Thread ownership: the main loop. */
final class AttemptRouter {
    private final Transport transport;
    private final AttemptComponents components;
    private final ControlMessage.Assignment assignment;
    private int placementVersion;

    AttemptRouter(Transport transport, AttemptComponents components) {
        this.transport = transport;
        this.components = components;
        this.assignment = components.assignment;
        this.placementVersion = assignment.placement().version();
    }

    void registerEndpoints() {
        assignment.workers().forEach(worker -> transport.registerEndpoint(worker.endpoint()));
        assignment.placement().nodes().forEach(transport::registerEndpoint);
    }

    int getPlacementVersion() {
        return placementVersion;
    }

    void updatePlacement(int jobId, Placement placement) {
        if (jobId == assignment.jobId() && placement.version() > placementVersion) {
            placementVersion = placement.version();
            placement.nodes().forEach(transport::registerEndpoint);
            components.outboxReader.updatePlacement(placement);
            components.callSectionReader(reader -> reader.updatePlacement(placement));
            components.stager.updatePlacement(placement);
            components.padding.updatePlacement(placement);
            components.callReaders(reader -> reader.updatePlacement(placement));
        }
    }

    void handleExchangeMessage(ExchangeMessage message) {
        if (isSameAttempt(message.sender().jobId(), message.sender().attempt())) {
            components.exchanges.get(message.sender().exchangeIndex()).handleMessage(message);
        }
    }

    void handleSessionReset(String nodeName, TrafficClass trafficClass) {
        if (trafficClass == TrafficClass.EXCHANGE) {
            components.exchanges.forEach(exchange -> exchange.handleSessionReset(nodeName));
        } else if (trafficClass == TrafficClass.REQUEST) {
            components.callReaders(reader -> reader.handleSessionReset(nodeName));
        } else if (trafficClass == TrafficClass.BULK) {
            components.outboxReader.handleSessionReset(nodeName);
            components.callSectionReader(reader -> reader.handleSessionReset(nodeName));
        }
    }

    void handleStorageResponse(String nodeName, StorageMessage response) {
        StorageMessage.Client client = response.client();
        int index = client.index() - components.clientOffset;
        if (isSameAttempt(client.jobId(), client.attempt())) {
            if (index >= 0 && index < components.groups.size()) {
                components.groups.get(index).passResponse(response);
            } else if (index == AttemptComponents.MAIN_LOOP_CLIENT_INDEX) {
                components.outboxReader.handleResponse(response);
                components.callSectionReader(reader -> reader.handleResponse(response));
                if (client.attempt() == components.lane.getAttempt()) {
                    components.stager.handleResponse(nodeName, response);
                }
                components.padding.handleResponse(nodeName, response);
            }
        }
    }

    void handleDisconnect(String nodeName) {
        components.callReaders(reader -> reader.handleDisconnect(nodeName));
        components.callSectionReader(reader -> reader.handleDisconnect(nodeName));
    }

    private boolean isSameAttempt(int jobId, int attempt) {
        return jobId == assignment.jobId()
                && attempt >= assignment.attempt()
                && attempt <= components.lane.getAttempt();
    }
}
