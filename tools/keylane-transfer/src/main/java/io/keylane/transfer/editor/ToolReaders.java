package io.keylane.transfer.editor;

import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.runtime.Environment;
import io.keylane.stateclient.ClientContext;
import io.keylane.stateclient.ClientSettings;
import io.keylane.stateclient.PageReader;

/** Opens the readers of tools that have no attempt, and so send only requests that are never fenced. */
public final class ToolReaders {
    private static final int TOOL_CLIENT_INDEX = -2;

    private ToolReaders() {}

    /** The reader becomes the handler of the transport, and runs on the main loop. */
    public static PageReader openReader(Environment environment, PinnedCheckpoint checkpoint, ClientSettings settings) {
        return openReader(environment, checkpoint, checkpoint.checkpoint().attempt(), settings);
    }

    /** Likewise for the exchange log. It is immutable, so the reader names an attempt that none fences. */
    public static PageReader openLogReader(Environment environment, PinnedCheckpoint checkpoint) {
        return openReader(environment, checkpoint, Integer.MAX_VALUE, ClientSettings.DEFAULT);
    }

    private static PageReader openReader(
            Environment environment, PinnedCheckpoint checkpoint, int attempt, ClientSettings settings) {
        checkpoint.placement().nodes().forEach(environment.getTransport()::registerEndpoint);
        var client = new StorageMessage.Client(checkpoint.jobId(), attempt, TOOL_CLIENT_INDEX);
        var reader = new PageReader(
                new ClientContext(environment.getMainLoop(), environment.getTransport(), client, settings),
                checkpoint.placement());
        environment.getTransport().setHandler((senderName, message) -> {
            if (message instanceof StorageMessage response) {
                reader.handleResponse(response);
            }
        });
        return reader;
    }
}
