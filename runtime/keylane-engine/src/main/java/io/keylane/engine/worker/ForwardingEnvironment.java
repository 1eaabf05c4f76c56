package io.keylane.engine.worker;

import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.TrafficClass;
import io.keylane.protocol.runtime.Environment;
import io.keylane.protocol.runtime.EventLoop;
import io.keylane.protocol.runtime.MessageHandler;
import io.keylane.protocol.runtime.Transport;
import java.util.random.RandomGenerator;

/** An environment that is its own transport, so that a subclass can change the messages that a worker sends. */
abstract class ForwardingEnvironment implements Environment, Transport {
    private final Environment environment;

    ForwardingEnvironment(Environment environment) {
        this.environment = environment;
    }

    @Override
    public void sendMessage(String nodeName, Message message) {
        environment.getTransport().sendMessage(nodeName, message);
    }

    @Override
    public void setHandler(MessageHandler handler) {
        environment.getTransport().setHandler(handler);
    }

    @Override
    public void registerEndpoint(NodeEndpoint endpoint) {
        environment.getTransport().registerEndpoint(endpoint);
    }

    @Override
    public long getBacklogBytes(String nodeName, TrafficClass trafficClass) {
        return environment.getTransport().getBacklogBytes(nodeName, trafficClass);
    }

    @Override
    public boolean isConnected(String nodeName, TrafficClass trafficClass) {
        return environment.getTransport().isConnected(nodeName, trafficClass);
    }

    @Override
    public Transport getTransport() {
        return this;
    }

    @Override
    public NodeEndpoint getEndpoint() {
        return environment.getEndpoint();
    }

    @Override
    public EventLoop getMainLoop() {
        return environment.getMainLoop();
    }

    @Override
    public EventLoop createLoop(String name) {
        return environment.createLoop(name);
    }

    @Override
    public RandomGenerator createRandom() {
        return environment.createRandom();
    }

    @Override
    public long getEpochMillis() {
        return environment.getEpochMillis();
    }

    @Override
    public boolean isLoopbackOnly() {
        return environment.getTransport().isLoopbackOnly();
    }
}
