package io.keylane.coordinator.raft;

import io.keylane.protocol.Placement;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The restart rule. A coordinator cannot tell whether its disk is an old copy, so after each start it may have forgotten
 * votes and acknowledged entries. It is <em>verified</em> once both are harmless:
 *
 * <ol>
 *   <li>It asks each peer for its term and its last entry. Every forgotten vote or acknowledgment went to a peer, so it
 *       concerns no higher term and no later entry than these. The answers of verified peers also suffice if these are a majority of
 *       all coordinators: one of them knows the term of each election that a forgotten vote has decided (see {@link VoteTally}).
 *   <li>It accepts entries only afterwards, and only from a leader that has answered and has at least the highest of these terms.
 *   <li>It is verified when its log matches that leader's up to an entry of the leader's own term that is not before
 *       the last entry of any answer.
 * </ol>
 *
 * <p>An election in which an unverified coordinator stands or votes needs all votes. Its winner has the best of all
 * logs, and so is verified. Thread-safe.
 */
final class RestartGuard {
    /** The term of a peer, the last entry of its log, and the cluster history of that log or 0. */
    record LogEnd(long term, long lastEntryTerm, long lastEntryIndex, long historyId, boolean isVerified) {}

    private static final Logger LOG = LoggerFactory.getLogger(RestartGuard.class);

    private final List<String> peerNames;

    /** The last answer of each peer. A later one counts as if this coordinator had started later. */
    private final Map<String, LogEnd> answers = new TreeMap<>();

    /** The history that each storage node has last reported for its data, or 0. */
    private final Map<String, Long> storageHistories = new TreeMap<>();

    private boolean isVerified;
    private long historyId;

    /** The last term in which this coordinator has won the votes of an unverified majority, or 0. */
    private long unverifiedTerm;

    RestartGuard(List<String> peerNames) {
        this.peerNames = peerNames.stream().sorted().toList();
        // Without peers, no vote or acknowledgment can have been forgotten.
        this.isVerified = peerNames.isEmpty();
    }

    synchronized boolean isVerified() {
        return isVerified;
    }

    /** Terms and indexes start again in each history, so no answer counts while the logs have several. */
    synchronized List<String> getUnansweredPeers() {
        boolean hasConflict = hasHistoryConflict();
        return peerNames.stream()
                .filter(name -> !isVerified && (hasConflict || !answers.containsKey(name)))
                .toList();
    }

    /** Returns the unanswered peers, preceded by those whose answer could replace a missing one once they are verified. */
    synchronized List<String> getPeersToQuery() {
        List<String> unansweredPeers = getUnansweredPeers();
        Stream<String> unverifiedPeers = answers.entrySet().stream()
                .filter(answer ->
                        !unansweredPeers.isEmpty() && !answer.getValue().isVerified())
                .map(Map.Entry::getKey);
        return Stream.concat(unverifiedPeers, unansweredPeers.stream())
                .distinct()
                .toList();
    }

    /** Returns the size of a majority of all coordinators. */
    int getMajorityCount() {
        return (peerNames.size() + 1) / 2 + 1;
    }

    synchronized long getHistoryId() {
        return historyId;
    }

    synchronized void setHistoryId(long newHistoryId) {
        historyId = newHistoryId;
    }

    synchronized void recordStorageHistory(String nodeName, long storageHistoryId) {
        storageHistories.put(nodeName, storageHistoryId);
    }

    synchronized boolean isOtherHistory(long peerHistoryId) {
        return historyId != 0 && peerHistoryId != 0 && peerHistoryId != historyId;
    }

    /** Returns the peers whose last answer was about another cluster history. */
    synchronized List<String> getConflictingPeers() {
        return answers.entrySet().stream()
                .filter(answer ->
                        !isVerified && isOtherHistory(answer.getValue().historyId()))
                .map(Map.Entry::getKey)
                .toList();
    }

    /**
     * Returns whether a peer's log has another history, which most storage nodes that have one share, and at least two.
     * The number of coordinators does not count, since a log is of no use without the data of its history.
     */
    synchronized boolean isOutvoted() {
        List<Long> reported =
                storageHistories.values().stream().filter(id -> id != 0).toList();
        int requiredCount = Math.max(Placement.WRITE_QUORUM, reported.size() / 2 + 1);
        return !isVerified
                && answers.values().stream()
                        .map(LogEnd::historyId)
                        .anyMatch(id -> isOtherHistory(id) && Collections.frequency(reported, id) >= requiredCount);
    }

    synchronized void recordLogEnd(String peerName, LogEnd logEnd) {
        LogEnd former = answers.put(peerName, logEnd);
        if (isOtherHistory(logEnd.historyId()) && (former == null || former.historyId() != logEnd.historyId())) {
            LOG.error("Not joining: the log of coordinator '{}' is from another history of the cluster", peerName);
        }
    }

    synchronized boolean permitsLeader(String leaderName, long leaderTerm) {
        return isVerified
                || (hasSufficientAnswers()
                        && answers.containsKey(leaderName)
                        && answers.values().stream().allMatch(answer -> leaderTerm >= answer.term()));
    }

    private boolean hasSufficientAnswers() {
        return !hasHistoryConflict()
                && (answers.size() == peerNames.size()
                        || answers.values().stream().filter(LogEnd::isVerified).count() >= getMajorityCount());
    }

    /** Records that the durable log equals that of a permitted leader through {@code matchedEntry}. */
    synchronized void recordMatch(long leaderTerm, TermIndex matchedEntry) {
        if (!isVerified
                && matchedEntry.getTerm() == leaderTerm
                && answers.values().stream()
                        .map(answer -> TermIndex.valueOf(answer.lastEntryTerm(), answer.lastEntryIndex()))
                        .allMatch(lastEntry -> matchedEntry.compareTo(lastEntry) >= 0)) {
            markVerified();
        }
    }

    /** Records that all peers have voted for this coordinator in {@code term}. {@code unverifiedCount} includes the candidate. */
    synchronized void recordUnanimousVote(long term, int unverifiedCount) {
        if (unverifiedCount >= getMajorityCount()) {
            unverifiedTerm = Math.max(unverifiedTerm, term);
        }
        markVerified();
    }

    /** Returns whether all coordinators that had acknowledged a commit before {@code term} may have forgotten it. */
    synchronized boolean mayLackCommits(long term) {
        return term == unverifiedTerm;
    }

    synchronized void markVerified() {
        if (!isVerified) {
            LOG.info("This coordinator's log is up to date, and its vote counts");
        }
        isVerified = true;
    }

    synchronized boolean hasHistoryConflict() {
        return LongStream.concat(
                                LongStream.of(historyId),
                                answers.values().stream().mapToLong(LogEnd::historyId))
                        .filter(id -> id != 0)
                        .distinct()
                        .count()
                > 1;
    }
}
