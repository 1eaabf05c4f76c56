package io.keylane.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.keylane.gatewayclient.GatewayClient;
import io.keylane.launcher.process.DetachedProcess;
import io.keylane.node.admin.AdminJson;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A running {@code keylane gateway}. */
record GatewayProcess(Process process, URI url, Path tokenFile) implements AutoCloseable {
    static GatewayProcess startGateway(Path logFile, Object... options) throws IOException {
        Process process = Keylane.prepareCommand("gateway", List.of(options))
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        try {
            Keylane.waitUntil("the gateway is ready", () -> {
                String line = DetachedProcess.readLastLine(logFile);
                assertThat(process.isAlive()).as(line).isTrue();
                return line.endsWith("}");
            });
            JsonNode line = AdminJson.MAPPER.readTree(DetachedProcess.readLastLine(logFile));
            return new GatewayProcess(
                    process,
                    URI.create(line.path("url").asText()),
                    Path.of(line.path("token_file").asText()));
        } catch (AssertionError failure) {
            process.destroyForcibly();
            throw failure;
        }
    }

    GatewayClient createClient() throws IOException {
        return new GatewayClient(url, Files.readString(tokenFile));
    }

    @Override
    public void close() {
        process.destroy();
        Keylane.waitUntil("the gateway has ended", () -> !process.isAlive());
    }
}
