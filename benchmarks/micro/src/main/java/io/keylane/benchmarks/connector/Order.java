package io.keylane.benchmarks.connector;

import java.util.List;
import java.util.stream.IntStream;

/** The record of all benchmarks in this package. */
public record Order(String name, List<Item> items) {
    public record Item(String name, int number) {}

    static Order createOrder(int itemCount) {
        return new Order(
                "order-123456",
                IntStream.range(0, itemCount)
                        .mapToObj(index -> new Item("item-" + (100_000 + index), 1000 + index))
                        .toList());
    }
}
