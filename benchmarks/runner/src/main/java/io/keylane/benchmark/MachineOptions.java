package io.keylane.benchmark;

import io.keylane.benchmark.process.CoreSet;
import io.keylane.benchmark.run.Slot;
import io.keylane.node.StartupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that divide the machine into slots. */
final class MachineOptions {
    private static final double SYSTEM_SHARE = 5.0 / 8;

    @Option(
            names = "--system-cores",
            paramLabel = "LIST",
            description = "The cores of the system under test. Default: the first five eighths.")
    @Nullable
    String systemCores;

    @Option(
            names = "--client-cores",
            paramLabel = "LIST",
            description = "The cores of the broker and the checker. Default: the others.")
    @Nullable
    String clientCores;

    @Option(
            names = "--parallel",
            description = "Runs this many cases at a time, each on an equal part of both core lists.")
    int slotCount = 1;

    @Option(names = "--base-port", description = "The first of 100 ports per parallel run.")
    int basePort = 27_000;

    @Option(
            names = "--data-directory",
            paramLabel = "DIRECTORY",
            description = "Holds the temporary data. It should be on a disk.")
    Path dataDirectory = Path.of(System.getProperty("java.io.tmpdir"));

    Path createDataDirectory() throws IOException {
        return Files.createTempDirectory(Files.createDirectories(dataDirectory).toAbsolutePath(), "keylane-benchmark-");
    }

    List<Slot> createSlots(Path directory) throws IOException {
        CoreSet available = CoreSet.readAffinity();
        CoreSet system;
        if (systemCores != null) {
            system = CoreSet.parseList(systemCores);
        } else {
            system = clientCores != null
                    ? available.removeCores(CoreSet.parseList(clientCores))
                    : available.selectShare(SYSTEM_SHARE);
        }
        CoreSet clients = clientCores != null ? CoreSet.parseList(clientCores) : available.removeCores(system);
        if (slotCount < 1 || !clients.removeCores(system).equals(clients)) {
            throw new StartupException(
                    "--parallel=%d must be positive, and --system-cores=%s and --client-cores=%s disjoint"
                            .formatted(slotCount, system, clients));
        }
        long diskBytes = Files.getFileStore(directory).getUsableSpace() / slotCount;
        return IntStream.range(0, slotCount)
                .mapToObj(index -> new Slot(
                        system.selectPart(index, slotCount),
                        clients.selectPart(index, slotCount),
                        basePort + index * Slot.PORT_COUNT,
                        directory.resolve("slot-" + index),
                        diskBytes))
                .toList();
    }
}
