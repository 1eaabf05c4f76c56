package io.keylane.engine.edit;

/** Ends an edit. Its committed epochs remain. */
public final class EditException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final boolean isFenced;

    EditException(String message, boolean isFenced) {
        super(message);
        this.isFenced = isFenced;
    }

    /** Returns whether a new editor may succeed. */
    public boolean isFenced() {
        return isFenced;
    }
}
