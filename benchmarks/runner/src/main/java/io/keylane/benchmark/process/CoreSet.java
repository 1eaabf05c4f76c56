package io.keylane.benchmark.process;

import com.fasterxml.jackson.annotation.JsonValue;
import io.keylane.node.StartupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** CPU numbers, in the list format of {@code taskset}. */
public record CoreSet(List<Integer> cores) {
    private static final String AFFINITY_FIELD = "Cpus_allowed_list:";

    public static CoreSet parseList(String text) {
        if (!text.matches("\\d{1,4}(-\\d{1,4})?(,\\d{1,4}(-\\d{1,4})?)*")) {
            throw new StartupException("Core list '%s' does not have the form 0-3,8".formatted(text));
        }
        return new CoreSet(Stream.of(text.split(",", -1))
                .map(range -> range.split("-", -1))
                .flatMap(bounds -> IntStream.rangeClosed(
                                Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]))
                        .boxed())
                .distinct()
                .toList());
    }

    /** Returns the cores on which this process may run. */
    public static CoreSet readAffinity() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith(AFFINITY_FIELD))
                .map(line -> parseList(line.substring(AFFINITY_FIELD.length()).strip()))
                .findFirst()
                .orElseThrow();
    }

    /** Returns one of {@code partCount} disjoint parts of equal size. */
    public CoreSet selectPart(int index, int partCount) {
        int size = cores.size() / partCount;
        if (size == 0) {
            throw new StartupException("Cannot divide the cores [%s] into %d parts".formatted(this, partCount));
        }
        return new CoreSet(cores.subList(index * size, (index + 1) * size));
    }

    /** Returns the first cores, at least one. */
    public CoreSet selectShare(double share) {
        return new CoreSet(cores.subList(0, Math.max(1, (int) (share * cores.size()))));
    }

    public CoreSet addCores(CoreSet other) {
        return new CoreSet(
                Stream.concat(cores.stream(), other.cores.stream()).distinct().toList());
    }

    public CoreSet removeCores(CoreSet other) {
        return new CoreSet(
                cores.stream().filter(core -> !other.cores.contains(core)).toList());
    }

    @JsonValue
    @Override
    public String toString() {
        return cores.stream().map(String::valueOf).collect(Collectors.joining(","));
    }
}
