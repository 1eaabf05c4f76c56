package io.keylane.sketches;

import java.util.List;

/**
 * The most frequent items of a window, by descending count and then by value.
 *
 * @param maxError by how much a true count may exceed the stated one
 */
public record FrequentItems(List<Item> items, long maxError) {
    public record Item(String value, long count) {}
}
