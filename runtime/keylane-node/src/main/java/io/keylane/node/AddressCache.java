package io.keylane.node;

import java.security.Security;

/** Limits how long the JVM keeps the address of a host name. A restarted pod has a new one, and the default is 30 s. */
public final class AddressCache {
    private static final String TTL_SECONDS = "1";

    private AddressCache() {}

    /** Must precede the process's first lookup. It keeps the JVM's settings if an operator has set their positive TTL. */
    public static void limitTimeToLive() {
        if (Security.getProperty("networkaddress.cache.ttl") == null
                && System.getProperty("sun.net.inetaddr.ttl") == null) {
            Security.setProperty("networkaddress.cache.ttl", TTL_SECONDS);
            Security.setProperty("networkaddress.cache.negative.ttl", TTL_SECONDS);
        }
    }
}
