package io.keylane.benchmark.system;

import io.keylane.benchmark.process.CoreSet;
import io.keylane.benchmark.process.ProcessGroup;
import java.nio.file.Path;
import java.util.List;

/**
 * Where a system under test runs.
 *
 * @param directory holds all its data
 * @param basePort the first of 90 ports that it may use
 */
public record Deployment(
        ProcessGroup processes, CoreSet cores, Path directory, int basePort, List<String> jobArguments) {}
