package io.keylane.cli.command;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.keylane.api.JobGraph;
import io.keylane.gateway.Gateway;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "gateway",
        description = "Serves lookups of a job's committed state over HTTP, until it is interrupted.")
public final class GatewayCommand implements Callable<Integer> {
    private static final int POLL_INTERVAL_MILLIS = 20;
    private static final int POLLS_PER_MESSAGE = 250;

    @Mixin
    ClusterTarget target;

    @Mixin
    ClassPathOption classPath;

    @Mixin
    PortOption port;

    @Override
    public Integer call() throws InterruptedException {
        JobGraph graph = target.loadJobFormats(classPath.classPaths);
        boolean isLocal = target.findLocalCluster() != null;
        try (var gateway =
                new Gateway(target.loadConfiguration(), target.getJobName(), graph, port.getPort(), isLocal)) {
            waitUntilReady(gateway);
            System.out.println(JsonNodeFactory.instance
                    .objectNode()
                    .put("url", gateway.getUrl())
                    .put("token_file", gateway.getTokenFile().toString()));
            Thread.currentThread().join();
        }
        return 0;
    }

    private static void waitUntilReady(Gateway gateway) throws InterruptedException {
        int pollCount = 0;
        for (String reason = gateway.findUnreadyReason(); reason != null; reason = gateway.findUnreadyReason()) {
            if (++pollCount % POLLS_PER_MESSAGE == 0) {
                System.err.println("Waiting: " + reason);
            }
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
    }
}
