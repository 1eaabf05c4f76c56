package io.keylane.api.function;

/**
 * Lets a function create and release clients, and register metrics. Both methods run on the task's thread, once per attempt
 * and per use of the function in the graph. So an instance is opened again after each recovery or rescaling.
 */
public interface FunctionLifecycle {
    /** Precedes the first record or timer. An exception fails the attempt. */
    default void open(FunctionContext context) throws Exception {}

    /** Follows each call of {@link #open}, also one that has thrown, unless the process is killed. An exception is only logged. */
    default void close() throws Exception {}
}
