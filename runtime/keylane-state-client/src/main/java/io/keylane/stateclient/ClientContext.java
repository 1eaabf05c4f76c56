package io.keylane.stateclient;

import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.runtime.EventLoop;
import io.keylane.protocol.runtime.Transport;

/** The loop, network, identity and settings of one storage client. */
public record ClientContext(
        EventLoop loop, Transport transport, StorageMessage.Client client, ClientSettings settings) {}
