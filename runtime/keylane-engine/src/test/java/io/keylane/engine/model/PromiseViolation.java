package io.keylane.engine.model;

/** An execution that breaks a guarantee. The message starts with the guarantee's name. */
public final class PromiseViolation extends AssertionError {
    private static final long serialVersionUID = 1;

    public enum Promise {
        /** State changes and outputs reflect each key's records in source order, each exactly once. */
        P1,
        /** A completed checkpoint is durable, and holds exactly the effects of the input before its offsets. */
        P2,
        /** Output becomes visible exactly once, and only after its checkpoint has completed. */
        P3,
        /** A timer fires in order, and only after its key's records below the watermark. */
        P4,
        /** Memory stays bounded, and the job continues when faults end. */
        P5
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
    public PromiseViolation(Promise promise, String format, Object... arguments) {
        super(promise + ": " + format.formatted(arguments));
    }
}
