package io.keylane.chaos.cluster;

import io.keylane.launcher.local.LocalNode;

/** Distributes the nodes of each role over three zones. The workers of one zone can be cut off from Kafka. */
public final class Zones {
    public static final int ZONE_COUNT = 3;
    public static final String ISOLABLE_ZONE = "zone-1";

    private Zones() {}

    public static String getZone(LocalNode node) {
        return "zone-" + node.getIndex() % ZONE_COUNT;
    }

    public static boolean isIsolable(LocalNode node) {
        return getZone(node).equals(ISOLABLE_ZONE);
    }
}
