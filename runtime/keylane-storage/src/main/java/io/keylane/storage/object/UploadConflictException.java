package io.keylane.storage.object;

/** A concurrent request has prevented the completion of an upload. S3 then requires a new one. */
public final class UploadConflictException extends ObjectStoreException {
    private static final long serialVersionUID = 1;

    public UploadConflictException(ObjectName name, String serverName) {
        super("Cannot write %s on %s: status=409, because of a concurrent request. Repeat the command"
                .formatted(name, serverName));
    }
}
