package io.keylane.engine.output;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.Destination;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Refuses a job that reaches one system or target in two ways. Each destination assumes that it is the job's only writer there. */
public final class DestinationOverlap {
    private DestinationOverlap() {}

    /** The sinks of {@code destinations} must be open. It blocks. */
    public static void requireDisjointDestinations(List<Destination> destinations) {
        Map<String, Destination> destinationsBySystemId = new HashMap<>();
        Map<Object, String> targetsByIdentity = new HashMap<>();
        for (Destination destination : destinations) {
            String systemId = destination.getSystemId();
            Destination other = systemId.isEmpty() ? null : destinationsBySystemId.put(systemId, destination);
            if (other != null) {
                throw new ConnectorException(
                        "The destinations %s and %s are one system, in which they would fence each other. Give their sinks the same settings"
                                .formatted(other, destination));
            }
            destination.identifyTargets().forEach((target, identity) -> {
                String otherTarget = targetsByIdentity.put(identity, target);
                if (otherTarget != null) {
                    throw new ConnectorException(
                            ("The job writes to %s and to %s, which are the same, so its sinks would replace each other's output."
                                            + " Give them equal paths, or separate targets")
                                    .formatted(otherTarget, target));
                }
            });
        }
    }
}
