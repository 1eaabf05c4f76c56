package io.keylane.protocol.message;

/** The reasons of an {@link EditMessage.EditDirective} on which tools act. */
public final class EditReasons {
    /** With status WAITING. The waiting editor does not hold the job's checkpoints back. */
    public static final String OTHER_EDITOR = "the end of another command that changes the job's state";

    /** Part of a reason with status WAITING. The wait lasts until the job's workers and its destination are available. */
    public static final String UNPUBLISHED_OUTPUT = "to publish its output";

    /** With status REFUSED. */
    public static final String IMPORT_DISCARDED = "Another command has discarded or replaced this import";

    private EditReasons() {}
}
