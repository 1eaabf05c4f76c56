package io.keylane.transfer.savepoint;

import io.keylane.storage.object.ObjectStoreAccess;

/** What a command needs to reach and decrypt savepoints. */
public record SavepointAccess(ObjectStoreAccess objectStore, OperatorKeys keys) {
    /** For unencrypted directories. */
    public static final SavepointAccess LOCAL = new SavepointAccess(ObjectStoreAccess.NONE, OperatorKeys.NONE);
}
