package io.keylane.api.function;

/** An irregular treatment of a record, which the job counts. The order of the constants is stored. */
public enum RecordOutcome {
    /** It was too late for at least one of its windows. */
    LATE("late"),
    /** It was late for all its windows and had no side output, or it went to a side output that nothing consumes. */
    DROPPED("dropped"),
    /** Its event time was too far ahead of the worker's clock to advance the watermark. It was processed. */
    FUTURE_DATED("future-dated"),
    /** It caused an exception, and became a {@link DeadLetter}. */
    DEAD_LETTERED("dead-lettered"),
    /** Its source's decoder yielded no record, as for a tombstone, or an operator's command named it. */
    SKIPPED("skipped"),
    /** Not a record, but a processing-time timer that one of the last timers of bounded input has set. */
    DROPPED_TIMER("dropped-timer");

    private final String label;

    RecordOutcome(String label) {
        this.label = label;
    }

    /** Returns the name in metrics and in the output of commands. */
    public String getLabel() {
        return label;
    }
}
