package io.keylane.node.transport;

import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** An injected partition: the nodes to which, and from which, a transport silently drops all packets. */
public record NetworkFaults(Set<String> dropTo, Set<String> dropFrom) {
    public static final NetworkFaults NONE = new NetworkFaults(Set.of(), Set.of());

    /** Parses the comma-separated node names of the parameters {@code drop-to} and {@code drop-from}. */
    public static NetworkFaults parse(Map<String, String> parameters) {
        for (String name : parameters.keySet()) {
            if (!name.equals("drop-to") && !name.equals("drop-from")) {
                throw new IllegalArgumentException(
                        "Unknown parameter %s; expected drop-to or drop-from".formatted(name));
            }
        }
        return new NetworkFaults(
                parseNames(parameters.getOrDefault("drop-to", "")),
                parseNames(parameters.getOrDefault("drop-from", "")));
    }

    boolean isCut(String nodeName) {
        return dropTo.contains(nodeName) || dropFrom.contains(nodeName);
    }

    private static Set<String> parseNames(String text) {
        return Arrays.stream(text.split(","))
                .map(String::strip)
                .filter(name -> !name.isEmpty())
                .collect(Collectors.toUnmodifiableSet());
    }
}
