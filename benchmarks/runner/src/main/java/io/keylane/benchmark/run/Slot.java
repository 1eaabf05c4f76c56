package io.keylane.benchmark.run;

import io.keylane.benchmark.process.CoreSet;
import java.nio.file.Path;

/**
 * The resources of one run at a time. Runs in different slots share only the disk and the memory.
 *
 * @param clientCores the cores of the broker and the checker
 * @param basePort the first of 100 ports
 * @param diskBytes the free space for {@code directory}
 */
public record Slot(CoreSet systemCores, CoreSet clientCores, int basePort, Path directory, long diskBytes) {
    public static final int PORT_COUNT = 100;

    /** The broker's controller uses the next port. */
    int getBrokerPort() {
        return basePort + 90;
    }

    /** Returns the directory with the data of the broker and the system under test. */
    Path getDataDirectory() {
        return directory.resolve("data");
    }
}
