package io.keylane.coordinator.monitoring;

import java.util.List;
import java.util.stream.Collectors;

/** Keeps a list of nodes short enough for one line. */
final class NodeNames {
    private static final int MAX_NAME_COUNT = 5;

    private NodeNames() {}

    static String formatNames(List<String> names) {
        return names.stream().limit(MAX_NAME_COUNT).collect(Collectors.joining("', '", "'", "'"))
                + (names.size() > MAX_NAME_COUNT ? " and %d more".formatted(names.size() - MAX_NAME_COUNT) : "");
    }
}
