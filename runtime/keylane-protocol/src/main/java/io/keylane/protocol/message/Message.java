package io.keylane.protocol.message;

/** A message between two nodes. Every protocol tolerates loss, duplication and reordering. */
public sealed interface Message
        permits ControlMessage,
                EditMessage,
                ExchangeMessage,
                RaftMessage,
                RepairMessage,
                ReplicaReport,
                RunMessage,
                ScrubMessage,
                StorageMessage {
    /** Returns whether the message travels on a separate connection, so that it does not delay small messages. */
    default boolean isBulk() {
        return false;
    }
}
