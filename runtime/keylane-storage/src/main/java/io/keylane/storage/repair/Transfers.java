package io.keylane.storage.repair;

import io.keylane.storage.runtime.StorageContext;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The repair requests of one job that are in flight: at most one per peer and kind, and one per shard. */
final class Transfers {
    private static final int MAX_TIMEOUT_DOUBLING_COUNT = 4;

    enum Kind {
        SEGMENTS,
        SNAPSHOTS,
        OUTBOXES
    }

    record Route(String peer, Kind kind) {}

    record Transfer(Route route, long requestId, Map<Integer, ShardRepair> repairs) {}

    private final StorageContext context;
    private final Map<Route, Transfer> transfersByRoute = new LinkedHashMap<>();

    /** Only the transfers that wait for a response have a deadline. */
    private final Map<Route, Long> deadlinesByRoute = new HashMap<>();

    private final Map<Route, Integer> timeoutCountsByRoute = new HashMap<>();
    private long nextRequestId;

    Transfers(StorageContext context) {
        this.context = context;
        // A response to an earlier process must not match a request.
        this.nextRequestId = context.getEnvironment().createRandom().nextLong(Long.MAX_VALUE / 2);
    }

    boolean isIdle(Route route) {
        return !transfersByRoute.containsKey(route);
    }

    /** Returns the request id. */
    long addTransfer(Route route, List<ShardRepair> repairs) {
        Map<Integer, ShardRepair> repairsByShard = new TreeMap<>();
        for (ShardRepair repair : repairs) {
            repair.isInTransfer = true;
            repairsByShard.put(repair.shard.getIndex(), repair);
        }
        transfersByRoute.put(route, new Transfer(route, nextRequestId, repairsByShard));
        int doublingCount = Math.min(timeoutCountsByRoute.getOrDefault(route, 0), MAX_TIMEOUT_DOUBLING_COUNT);
        deadlinesByRoute.put(
                route, context.getNanos() + (context.getSettings().repair().timeoutNanos() << doublingCount));
        return nextRequestId++;
    }

    /** Returns the transfer that waits for this response, which stays in flight until {@link #removeTransfer}. */
    @Nullable
    Transfer acceptResponse(String peer, long requestId) {
        for (Transfer transfer : transfersByRoute.values()) {
            if (transfer.requestId == requestId
                    && transfer.route.peer.equals(peer)
                    && deadlinesByRoute.remove(transfer.route) != null) {
                timeoutCountsByRoute.remove(transfer.route);
                return transfer;
            }
        }
        return null;
    }

    void removeTransfer(Transfer transfer) {
        transfersByRoute.remove(transfer.route);
        deadlinesByRoute.remove(transfer.route);
        transfer.repairs.values().forEach(repair -> repair.isInTransfer = false);
    }

    /** Moves the deadlines of the requests to {@code peer} to now. */
    void expireTransfers(String peer) {
        deadlinesByRoute.replaceAll((route, deadline) -> route.peer.equals(peer) ? context.getNanos() : deadline);
    }

    List<Transfer> removeExpired() {
        long nowNanos = context.getNanos();
        List<Transfer> expired = transfersByRoute.values().stream()
                .filter(transfer -> nowNanos - deadlinesByRoute.getOrDefault(transfer.route, nowNanos + 1) >= 0)
                .toList();
        for (Transfer transfer : expired) {
            timeoutCountsByRoute.merge(transfer.route, 1, Integer::sum);
            removeTransfer(transfer);
        }
        return expired;
    }
}
