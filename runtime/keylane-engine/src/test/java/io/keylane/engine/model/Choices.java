package io.keylane.engine.model;

import java.util.random.RandomGenerator;

/** Draws configuration values, so that seeds differ in kind and not only in timing. */
public final class Choices {
    private Choices() {}

    @SafeVarargs
    public static <T> T chooseOne(RandomGenerator random, T... values) {
        return values[random.nextInt(values.length)];
    }
}
