package io.keylane.api.window;

/** The reduced or aggregated value of one window of one key. */
public record WindowResult<K, R>(K key, Window window, R value) {}
