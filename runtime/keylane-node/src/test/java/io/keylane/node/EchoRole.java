package io.keylane.node;

import io.keylane.node.config.ConfigurationFile;
import io.keylane.node.config.Setting;
import io.keylane.protocol.runtime.Environment;
import io.keylane.protocol.runtime.EventLoop;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A role that returns each message to its sender. {@link #main} runs it as a process. */
final class EchoRole implements NodeRole {
    record Echo(String inputText, boolean isEmpty) {}

    @Override
    public String getName() {
        return "echo";
    }

    @Override
    public List<Setting<?>> getSettings() {
        return List.of();
    }

    @Override
    public AutoCloseable start(NodeContext context) {
        Environment environment = context.getEnvironment();
        environment.getTransport().setHandler(environment.getTransport()::sendMessage);
        context.addAdminRoute("GET", "/echo", parameters -> new Echo(parameters.get("text"), parameters.isEmpty()));
        context.addAdminRoute("POST", "/unavailable", parameters -> CompletableFuture.failedFuture(
                        new IllegalStateException("Not the \"leader\""))
                .get());
        context.addAdminRoute("POST", "/fail", parameters -> {
            EventLoop loop =
                    parameters.containsKey("main") ? environment.getMainLoop() : environment.createLoop("task");
            loop.execute(() -> {
                throw new OutOfMemoryError("injected");
            });
            return Map.of();
        });
        return () -> Files.writeString(context.getDataDirectory().resolve("closed"), "");
    }

    public static void main(String[] overrides) {
        NodeProcess.run(new EchoRole(), ConfigurationFile.fromOverrides(List.of(overrides), List.of()));
    }
}
