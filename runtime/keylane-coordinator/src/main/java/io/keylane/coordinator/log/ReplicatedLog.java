package io.keylane.coordinator.log;

import java.util.List;

/** The consensus log of one coordinator. Its methods and those of its listener run on the main loop. */
public interface ReplicatedLog {
    /** A larger command is never committed. */
    int MAX_COMMAND_BYTES = 16 << 20;

    /** Receives the committed commands in log order, and changes of leadership. */
    interface Listener {
        void applyCommand(byte[] command);

        /** Returns the state after all commands applied so far. */
        byte[] createSnapshot();

        /** Replaces the state. The next command follows the snapshot. */
        void restoreSnapshot(byte[] snapshot);

        /** Returns to the state before the first command. */
        void discardState();

        /**
         * This node was elected in {@code term} and has applied all commands of earlier terms. A later leader may exist
         * before {@link #handleLeadershipLoss} is called.
         */
        void handleLeadership(long term);

        void handleLeadershipLoss();
    }

    void start(Listener listener);

    /** Proposes {@code command} without blocking. It may be lost, or committed after later proposals. */
    void proposeCommand(byte[] command);

    /** Returns the highest term that this coordinator has voted or followed in, or 0 if it may have forgotten a vote. Does not block. */
    default long getCurrentTerm() {
        return 0;
    }

    /** Returns whether this coordinator has won {@code term} after a majority had restarted, possibly on old disks. Does not block. */
    default boolean mayLackCommits(long term) {
        return false;
    }

    /** Returns why this running coordinator cannot acknowledge entries or take part in an election, as in "has ..."; or an empty string. */
    default String describeFailure() {
        return "";
    }

    /** Tells the log to which cluster history its applied commands belong, or 0. Does not block. */
    default void recordHistory(long historyId) {}

    /** Tells the log to which cluster history the data of a storage node belongs, or 0. Does not block. */
    default void recordStorageHistory(String nodeName, long historyId) {}

    /** Returns the other coordinators. */
    default List<String> getPeerNames() {
        return List.of();
    }

    /** Asks one of {@link #getPeerNames} to take over, without blocking. It may have no effect. */
    default void transferLeadership(String peerName) {}
}
