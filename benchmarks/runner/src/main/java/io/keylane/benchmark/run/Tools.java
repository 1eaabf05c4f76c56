package io.keylane.benchmark.run;

import io.keylane.benchmark.process.ChildProcess;
import io.keylane.node.StartupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The programs of this repository. Their scripts build them on first use. */
public record Tools(Path repository) {
    public Path getChecker() {
        return repository.resolve("benchmarks/checker/checker");
    }

    public Path getFlinkPeer() {
        return repository.resolve("benchmarks/flink-peer/flink-peer");
    }

    public Path getWorkloadDirectory() {
        return repository.resolve("benchmarks/checker/workloads");
    }

    /** Builds the checker and the peer now, so that no build runs beside a measurement. */
    public void buildTools(boolean needsFlink) throws IOException, InterruptedException {
        for (String name : needsFlink ? List.of("checker", "flink-peer") : List.of("checker")) {
            ChildProcess.runUtility(List.of(
                    "bash",
                    "-c",
                    "source \"$1\" && build_benchmark_tool \"$2\"",
                    "bash",
                    repository.resolve("scripts/cached-build.sh").toString(),
                    name));
        }
    }

    /** Returns {@code directory} if it is a distribution, or builds the distribution of the checkout in it. */
    public static Path buildDistribution(Path directory) throws IOException, InterruptedException {
        if (Files.isExecutable(directory.resolve("bin/keylane"))) {
            return directory.toRealPath();
        }
        if (!Files.isRegularFile(directory.resolve("keylane"))) {
            throw new StartupException("--distribution=%s has neither bin/keylane nor keylane".formatted(directory));
        }
        ChildProcess.runUtility(
                List.of(directory.toAbsolutePath().resolve("keylane").toString(), "--help"));
        return directory.resolve(".build/distribution").toRealPath();
    }
}
