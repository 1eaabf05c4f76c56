package io.keylane.protocol.message;

/** Two nodes have one channel and connection per class, so that a backlog in one class does not delay another. */
public enum TrafficClass {
    /** Heartbeats, directives and Raft calls. A later message replaces a lost one. */
    CONTROL(500),
    /** Reads and other small requests, which can go to another replica. */
    REQUEST(500),
    /** Records and barriers between workers. A lost message fails the attempt. */
    EXCHANGE(60_000),
    /** Segments, outboxes and copies of shards. */
    BULK(10_000);

    private final int sessionTimeoutMillis;

    TrafficClass(int sessionTimeoutMillis) {
        this.sessionTimeoutMillis = sessionTimeoutMillis;
    }

    /** Returns how long messages are kept for an unreachable node before the session is reset. */
    public int getSessionTimeoutMillis() {
        return sessionTimeoutMillis;
    }
}
