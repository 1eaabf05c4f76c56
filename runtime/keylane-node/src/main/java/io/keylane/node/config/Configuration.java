package io.keylane.node.config;

/** Validated settings. */
public interface Configuration {
    /** Returns the configured or default value; throws {@code StartupException} if a required one is missing. */
    <T> T get(Setting<T> setting);
}
