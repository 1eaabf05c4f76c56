package fraudchecker.model;

/** A record value does not conform to its schema. */
public final class InvalidRecordException extends Exception {
    public InvalidRecordException(String reason) {
        super(reason, null, false, false);
    }
}
