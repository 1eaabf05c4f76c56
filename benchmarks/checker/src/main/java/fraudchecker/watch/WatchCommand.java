package fraudchecker.watch;

import fraudchecker.kafka.TopicOptions;
import fraudchecker.produce.Phase;
import fraudchecker.util.Json;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "watch", description = "Measures throughput and latency at a live read_committed consumer of scores.")
public final class WatchCommand implements Callable<Integer> {
    @Mixin
    TopicOptions topicOptions;

    @Mixin
    WatchOptions watchOptions;

    @Option(names = "--phase", defaultValue = "measured", description = "preload or measured.")
    Phase phase;

    @Option(names = "--workload", description = "Ignored, so that produce, watch and verify can share arguments.")
    @Nullable
    Path ignoredWorkloadFile;

    @Override
    public Integer call() throws Exception {
        Watcher.Result result =
                watchOptions.createWatcher(topicOptions.getTopics()).watchPhase(phase);
        watchOptions.writeOutputFiles(result);
        Json.printLine(result.report());
        return result.report().complete() ? 0 : 1;
    }
}
