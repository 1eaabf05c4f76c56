package fraudchecker.verify;

import java.util.Locale;

public enum Defect {
    MISSING,
    DUPLICATE,
    /** The record is malformed, or the model has no record with its identity. */
    UNEXPECTED,
    WRONG_VALUE,
    /** A score follows a later score of its card, or is in another partition than the card's first score. */
    OUT_OF_ORDER,
    /** The records in an offset range differ from those that {@code watch} saw in it. */
    RETRACTED;

    public String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
