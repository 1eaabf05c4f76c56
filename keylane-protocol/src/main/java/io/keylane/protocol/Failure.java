package io.keylane.protocol;

/**
 * Why an attempt cannot continue.
 *
 * @param isFatal whether a restart cannot help, so that the job stops
 * @param operator the source or operator; empty if none applies
 * @param partition the source partition of the failed record, or -1
 * @param offset the source offset of the failed record, or -1
 */
public record Failure(boolean isFatal, String message, String operator, int partition, long offset) {}
