package io.keylane.gateway;

import io.netty.channel.Channel;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Limits a gateway's connections, and the request heads that those without a token may hold. At a limit, it closes the oldest
 * connection without a token, so such connections cannot exclude a reader. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the result of closing.
final class ConnectionLimiter {
    static final int MAX_CONNECTION_COUNT = 10_000;

    /** Parsed headers take up to about 30 times their bytes. */
    static final int MAX_UNAUTHENTICATED_BYTES = 2 << 20;

    /** More than one read and one unfinished head, which is all that a connection holds at a time. */
    private static final int MAX_BYTES_PER_CONNECTION = 128 << 10;

    private final Set<Channel> authenticatedChannels = new HashSet<>();
    private final Set<Channel> unauthenticatedChannels = new LinkedHashSet<>();
    private final Map<Channel, Integer> headBytesByChannel = new LinkedHashMap<>();
    private long totalHeadBytes;

    synchronized void addConnection(Channel channel) {
        unauthenticatedChannels.add(channel);
        channel.closeFuture().addListener(closing -> removeConnection(channel));
        if (authenticatedChannels.size() + unauthenticatedChannels.size() > MAX_CONNECTION_COUNT) {
            closeConnection(unauthenticatedChannels.iterator().next());
        }
    }

    synchronized void markAuthenticated(Channel channel) {
        if (unauthenticatedChannels.contains(channel)) {
            removeConnection(channel);
            authenticatedChannels.add(channel);
        }
    }

    /** Counts received bytes that belong to no body. */
    synchronized void addHeadBytes(Channel channel, int byteCount) {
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
