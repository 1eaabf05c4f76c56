package fraudchecker.workload;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

public final class WorkloadOptions {
    @Option(names = "--workload", required = true, description = "Workload properties file.")
    Path file;

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "Overrides a workload property.")
    Map<String, String> overrides = new HashMap<>();

    @Option(names = "--seed", description = "Overrides the property seed.")
    @Nullable
    Long seed;

    @Option(names = "--events", description = "Overrides the property events: the size of the measured phase.")
    @Nullable
    Long eventCount;

    @Option(names = "--partitions", description = "Overrides the property partitions.")
    @Nullable
    Integer partitionCount;

    public Workload loadWorkload() throws IOException {
        Map<String, String> allOverrides = new HashMap<>(overrides);
        addOverride(allOverrides, "seed", seed);
        addOverride(allOverrides, "events", eventCount);
        addOverride(allOverrides, "partitions", partitionCount);
        return Workload.loadFile(file, allOverrides);
    }

    private static void addOverride(Map<String, String> overrides, String name, @Nullable Number value) {
        if (value != null) {
            overrides.put(name, value.toString());
        }
    }
}
