package io.keylane.protocol;

/**
 * Why an attempt cannot continue.
 *
 * @param isFatal whether a restart cannot help, so that the job stops
 * @param operator the source or operator; empty if none applies
 * @param partition the source partition of the failed record, or -1
 * @param offset the source offset of the failed record, or -1
 * @param source the source of the failed record, or empty
 */
public record Failure(boolean isFatal, String message, String operator, int partition, long offset, String source) {
    /** Creates a failure that skipping a record would not cure. */
    public Failure(boolean isFatal, String message, String operator, int partition, long offset) {
        this(isFatal, message, operator, partition, offset, "");
    }

    /** Returns the command that skips the failed record, without the option that selects the cluster, or else nothing. */
    public String formatSkipCommand() {
        String word = source.matches("\\w[\\w.@-]*") ? source : "-- '" + source.replace("'", "'\\''") + "'";
        return source.isEmpty() ? "" : "keylane skip %s %d %d".formatted(word, partition, offset);
    }

    /**
     * Returns this failure with only the class name of an operator's exception, whose message may quote keys or values.
     * Fatal failures and those outside operators have messages of the engine or a connector, and stay as they are.
     */
    public Failure maskMessage() {
        return isFatal || operator.isEmpty()
                ? this
                : new Failure(false, message.split("[:\\n]", 2)[0], operator, partition, offset, source);
    }
}
