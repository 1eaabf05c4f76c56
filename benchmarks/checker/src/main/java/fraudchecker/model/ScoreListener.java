package fraudchecker.model;

@FunctionalInterface
public interface ScoreListener {
    /** If {@code deterministic} is false, only event_id, card_id, sequence and digest follow from the input. */
    void acceptScore(Score score, boolean deterministic);
}
