package io.keylane.chaos.check;

/** The checked guarantees, as docs/reference/guarantees.md states them. */
public enum Promise {
    P1("per-key order; no record skipped or applied twice"),
    P2("state equals the input up to a completed checkpoint"),
    P3("output is visible only after its checkpoint, and is never retracted"),
    P4("timers fire after all records below the watermark"),
    P5("bounded memory; the job resumes by itself");

    private final String summary;

    Promise(String summary) {
        this.summary = summary;
    }

    public String getSummary() {
        return summary;
    }
}
