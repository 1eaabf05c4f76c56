package io.keylane.api.function;

/**
 * What {@link FunctionLifecycle#open} receives. Its methods are valid on the task's thread until the function is closed.
 *
 * <p>The worker exports a metric as {@code keylane_function_NAME}. A name has lowercase letters, digits and underscores, and
 * starts with a letter. Metrics ignore speculative runs, start at 0 in each attempt, and count a replayed record again.
 */
public interface FunctionContext {
    /** Returns the index of the task within the job. */
    int getTaskIndex();

    /** Returns whether the worker only warms up, and discards all effects. */
    boolean isWarmUp();

    Counter getCounter(String name);

    /** {@code upperBounds} are the inclusive bounds of the buckets: positive, finite and ascending. */
    Histogram getHistogram(String name, double... upperBounds);
}
