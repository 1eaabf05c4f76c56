package io.keylane.protocol.message;

/** A message between two nodes. A response has the traffic class of its request. */
public sealed interface Message
        permits BackupMessage,
                ControlMessage,
                DirectiveRejection,
                EditMessage,
                ExchangeMessage,
                HealthMessage,
                LookupMessage,
                RaftMessage,
                RepairMessage,
                ReplicaReport,
                RunMessage,
                ScrubMessage,
                SealMessage,
                StorageMessage {
    default TrafficClass getTrafficClass() {
        return TrafficClass.REQUEST;
    }
}
