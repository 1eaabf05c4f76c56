package io.keylane.transfer.editor;

import io.keylane.protocol.message.EditReasons;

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

    /** Returns whether another command has deleted the editor's import. */
    public boolean isDiscarded() {
        return EditReasons.IMPORT_DISCARDED.equals(getMessage());
    }
}
