package io.keylane.protocol.message;

/** The reasons of an {@link EditMessage.EditDirective} on which tools act. */
public final class EditReasons {
    /** With status WAITING. The waiting editor does not hold the job's checkpoints back. */
    public static final String OTHER_EDITOR = "the end of another command that changes the job's state";

    /** With status REFUSED. */
    public static final String IMPORT_DISCARDED = "Another command has discarded or replaced this import";

    private EditReasons() {}
}
