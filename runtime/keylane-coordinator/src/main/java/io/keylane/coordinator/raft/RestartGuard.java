package io.keylane.coordinator.raft;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.ratis.server.protocol.TermIndex;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The restart rule. A coordinator cannot tell whether its disk is an old copy, so after each start it may have forgotten
 * votes and acknowledged entries. It is <em>verified</em> once both are harmless:
 *
 * <ol>
 *   <li>It asks each peer for its term and its last entry. Every forgotten vote or acknowledgment went to a peer, so it
 *       concerns no higher term and no later entry than these.
 *   <li>It accepts entries only afterwards, and only from a leader of at least the highest of these terms.
 *   <li>It is verified when its log matches that leader's up to an entry of the leader's own term that is not before
 *       either peer's last entry.
 * </ol>
 *
 * <p>An election in which an unverified coordinator stands or votes needs all votes. Its winner has the best of all
 * logs, and so is verified. Thread-safe.
 */
final class RestartGuard {
    /** The term of a peer, the last entry of its log, and the cluster history of that log or 0. */
    record LogEnd(long term, long lastEntryTerm, long lastEntryIndex, long historyId) {}

    private static final Logger LOG = LoggerFactory.getLogger(RestartGuard.class);

    private final Set<String> unansweredPeers;
    private long requiredTerm;
    private TermIndex requiredEntry = TermIndex.INITIAL_VALUE;
    private boolean isVerified;
    private long historyId;
    /** The histories of the peers whose last answer was about another one. */
    private final Map<String, Long> conflictingPeers = new TreeMap<>();

    RestartGuard(List<String> peerNames) {
        this.unansweredPeers = new TreeSet<>(peerNames);
    }

    synchronized boolean isVerified() {
        return isVerified;
    }

    synchronized List<String> getUnansweredPeers() {
        return isVerified ? List.of() : List.copyOf(unansweredPeers);
    }

    synchronized long getHistoryId() {
        return historyId;
    }

    synchronized void setHistoryId(long newHistoryId) {
        historyId = newHistoryId;
    }

    synchronized boolean isOtherHistory(long peerHistoryId) {
        return historyId != 0 && peerHistoryId != 0 && peerHistoryId != historyId;
    }

    /** Returns the peers whose last answer was about another cluster history. */
    synchronized List<String> getConflictingPeers() {
        return List.copyOf(conflictingPeers.keySet());
    }

    /** Returns whether both peers have the same history, and this log another. */
    synchronized boolean isOutvoted() {
        return conflictingPeers.size() > 1
                && Set.copyOf(conflictingPeers.values()).size() == 1;
    }

    /** Terms and indexes start again in each history, so an answer about another one does not count. */
    synchronized void recordLogEnd(String peerName, LogEnd logEnd) {
        if (isOtherHistory(logEnd.historyId())) {
            if (conflictingPeers.put(peerName, logEnd.historyId()) == null) {
                LOG.error("Not joining: the log of coordinator '{}' is from another history of the cluster", peerName);
            }
            return;
        }
        conflictingPeers.remove(peerName);
        unansweredPeers.remove(peerName);
        requiredTerm = Math.max(requiredTerm, logEnd.term());
        TermIndex lastEntry = TermIndex.valueOf(logEnd.lastEntryTerm(), logEnd.lastEntryIndex());
        if (lastEntry.compareTo(requiredEntry) > 0) {
            requiredEntry = lastEntry;
        }
    }

    synchronized boolean permitsLeader(long leaderTerm) {
        return isVerified || (unansweredPeers.isEmpty() && leaderTerm >= requiredTerm);
    }

    /** Records that the durable log equals that of a permitted leader through {@code matchedEntry}. */
    synchronized void recordMatch(long leaderTerm, TermIndex matchedEntry) {
        if (matchedEntry.getTerm() == leaderTerm && matchedEntry.compareTo(requiredEntry) >= 0) {
            markVerified();
        }
    }

    synchronized void markVerified() {
        if (!isVerified) {
            LOG.info("This coordinator's log is up to date, and its vote counts");
        }
        isVerified = true;
    }
}
