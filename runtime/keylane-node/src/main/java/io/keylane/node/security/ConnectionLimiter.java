package io.keylane.node.security;

import io.netty.channel.Channel;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Limits the connections of a port, and the request heads that unauthenticated ones may hold. At a limit, it closes the oldest
 * unauthenticated connection, so such connections cannot exclude a client with credentials. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the result of closing.
public final class ConnectionLimiter {
    /** Exceeds the connections that a large cluster opens to a restarted node at once. */
    public static final int MAX_NODE_HANDSHAKE_COUNT = 1024;

    /** Parsed headers take up to about 30 times their bytes. */
    public static final int MAX_UNAUTHENTICATED_BYTES = 2 << 20;

    /** More than one read and one unfinished head, which is all that a connection holds at a time. */
    private static final int MAX_BYTES_PER_CONNECTION = 128 << 10;

    private final Set<Channel> authenticatedChannels = new HashSet<>();
    private final Set<Channel> unauthenticatedChannels = new LinkedHashSet<>();
    private final Map<Channel, Integer> headBytesByChannel = new LinkedHashMap<>();
    private final int maxConnectionCount;
    private final int maxUnauthenticatedCount;
    private long totalHeadBytes;

    public ConnectionLimiter(int maxConnectionCount, int maxUnauthenticatedCount) {
        this.maxConnectionCount = maxConnectionCount;
        this.maxUnauthenticatedCount = maxUnauthenticatedCount;
    }

    /** Returns a limiter that admits any number of authenticated connections. */
    public static ConnectionLimiter createForNode() {
        return new ConnectionLimiter(Integer.MAX_VALUE, MAX_NODE_HANDSHAKE_COUNT);
    }

    public synchronized void addConnection(Channel channel) {
        unauthenticatedChannels.add(channel);
        channel.closeFuture().addListener(closing -> removeConnection(channel));
        if (authenticatedChannels.size() + unauthenticatedChannels.size() > maxConnectionCount
                || unauthenticatedChannels.size() > maxUnauthenticatedCount) {
            closeConnection(unauthenticatedChannels.iterator().next());
        }
    }

    public synchronized void markAuthenticated(Channel channel) {
        if (unauthenticatedChannels.contains(channel)) {
            removeConnection(channel);
            authenticatedChannels.add(channel);
        }
    }

    /** Counts received bytes that the connection may retain. */
    public synchronized void addHeadBytes(Channel channel, int byteCount) {
        if (byteCount <= 0 || !unauthenticatedChannels.contains(channel)) {
            return;
        }
        int formerBytes = headBytesByChannel.getOrDefault(channel, 0);
        int addedBytes = Math.min(byteCount, MAX_BYTES_PER_CONNECTION - formerBytes);
        headBytesByChannel.put(channel, formerBytes + addedBytes);
        totalHeadBytes += addedBytes;
        while (totalHeadBytes > MAX_UNAUTHENTICATED_BYTES) {
            closeConnection(headBytesByChannel.keySet().iterator().next());
        }
    }

    private void closeConnection(Channel channel) {
        removeConnection(channel);
        channel.close();
    }

    private synchronized void removeConnection(Channel channel) {
        authenticatedChannels.remove(channel);
        unauthenticatedChannels.remove(channel);
        totalHeadBytes -= Objects.requireNonNullElse(headBytesByChannel.remove(channel), 0);
    }
}
