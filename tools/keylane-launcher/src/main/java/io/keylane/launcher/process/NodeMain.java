package io.keylane.launcher.process;

import io.keylane.node.AddressCache;
import io.keylane.node.NodeProcess;
import io.keylane.node.StartupException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The main class of a node process. Its arguments are the role, the configuration file and any overrides. */
public final class NodeMain {
    private NodeMain() {}

    public static void main(String[] arguments) {
        AddressCache.limitTimeToLive();
        List<String> overrides = List.of(arguments).subList(2, arguments.length);
        var node = new NodeConfiguration(Role.parseName(arguments[0]), Path.of(arguments[1]), overrides);
        try {
            NodeProcess.run(node.role().createNodeRole(), node.loadConfiguration());
        } catch (StartupException exception) {
            System.err.println(exception.getMessage());
            System.exit(1);
        }
    }

    static List<String> formatArguments(NodeConfiguration node) {
        List<String> arguments =
                new ArrayList<>(List.of(node.role().toString(), node.file().toString()));
        arguments.addAll(node.overrides());
        return arguments;
    }
}
