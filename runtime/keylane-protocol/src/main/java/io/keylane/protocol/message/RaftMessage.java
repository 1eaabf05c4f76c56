package io.keylane.protocol.message;

/** A call between coordinators. {@code payload} is opaque to the transport. */
public record RaftMessage(int type, long callId, byte[] payload) implements Message {
    @Override
    public TrafficClass getTrafficClass() {
        return TrafficClass.CONTROL;
    }
}
