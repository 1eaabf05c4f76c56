package io.keylane.node.config;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One line of the configuration file.
 *
 * @param defaultText the default as a user would write it, or null if the setting is required
 * @param parser throws {@link IllegalArgumentException} with the constraint that the text breaks
 * @param isSecret whether the value may hold a credential, which no message may quote
 */
public record Setting<T>(
        String name, @Nullable String defaultText, String description, Function<String, T> parser, boolean isSecret) {
    public Setting(String name, @Nullable String defaultText, String description, Function<String, T> parser) {
        this(name, defaultText, description, parser, false);
    }
}
