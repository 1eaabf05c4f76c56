package io.keylane.kafka.client;

/**
 * Measured delays, by which the timeouts of operations with several requests grow.
 *
 * @param responseMillis the longest recent response time on an open connection
 * @param setupMillis the time until the first response on a new connection
 */
public record BrokerLatency(long responseMillis, long setupMillis) {
    static final BrokerLatency ZERO = new BrokerLatency(0, 0);

    /** Exceeds the consecutive requests of a transaction, or of the checks at a worker's start. */
    private static final int OPERATION_REQUEST_COUNT = 20;

    /** The connections for metadata, to any broker, to a coordinator and to the leaders are opened consecutively. */
    private static final int OPERATION_CONNECTION_COUNT = 4;

    private static final long SLOW_RESPONSE_MILLIS = 1000;

    /** Returns {@code timeoutMillis}, or more if brokers are so slow that no transaction may fit it. */
    public int extendTransactionTimeout(int timeoutMillis) {
        return responseMillis < SLOW_RESPONSE_MILLIS
                ? timeoutMillis
                : (int) Math.max(timeoutMillis, OPERATION_REQUEST_COUNT * responseMillis);
    }

    long estimateOperationMillis() {
        return OPERATION_REQUEST_COUNT * responseMillis + OPERATION_CONNECTION_COUNT * setupMillis;
    }

    BrokerLatency mergeMaxima(BrokerLatency other) {
        return new BrokerLatency(
                Math.max(responseMillis, other.responseMillis), Math.max(setupMillis, other.setupMillis));
    }
}
