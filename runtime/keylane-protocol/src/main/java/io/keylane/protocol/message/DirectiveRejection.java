package io.keylane.protocol.message;

/**
 * Tells a leader that a node has ignored its directive, because it has a later one with {@code term}. A leader that can
 * still commit then knows that its log has lost that term.
 */
public record DirectiveRejection(long term) implements Message {
    @Override
    public TrafficClass getTrafficClass() {
        return TrafficClass.CONTROL;
    }
}
