package fraudchecker.model;

@FunctionalInterface
public interface ScoreListener {
    /** If {@code deterministic} is false, only event_id, card_id, sequence and digest follow from the input. */
    void acceptScore(Score score, boolean deterministic);

    /** Receives the valid events of the cards outside the sample, whose scores the model does not compute. */
    default void acceptUnsampledPayment(Payment payment) {}
}
