package io.keylane.storage.object;

import io.keylane.node.StartupException;
import java.io.IOException;

/** A failed request to object storage. The message is for the operator, and has no credentials. */
public sealed class ObjectStoreException extends IOException permits UploadConflictException {
    private static final long serialVersionUID = 1;

    public ObjectStoreException(String message) {
        super(message);
    }

    /** Returns the message of an exception that has one for the operator, and otherwise includes the class. */
    public static String describeFailure(Throwable failure) {
        return failure instanceof ObjectStoreException || failure instanceof StartupException
                ? String.valueOf(failure.getMessage())
                : failure.toString();
    }
}
