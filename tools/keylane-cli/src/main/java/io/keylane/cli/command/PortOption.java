package io.keylane.cli.command;

import io.keylane.node.StartupException;
import picocli.CommandLine.Option;

/** The port of a command that serves HTTP. */
final class PortOption {
    @Option(names = "--port", paramLabel = "PORT", description = "Default: any free one.")
    private int port;

    int getPort() {
        if (port < 0 || port > 65535) {
            throw new StartupException("--port=%d must be between 0 and 65535".formatted(port));
        }
        return port;
    }
}
