package io.keylane.protocol.channel;

/** A message in the form in which a {@link Network} transmits it, possibly several times. */
public interface Payload {
    /** Returns the encoded size in bytes, which is equal at the sender and the receiver. */
    int getLength();

    /** Called once, when the message is acknowledged or discarded. */
    void release();
}
