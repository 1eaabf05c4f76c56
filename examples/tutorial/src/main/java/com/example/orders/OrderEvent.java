package com.example.orders;

import java.util.Objects;

/** One line of the input. */
public record OrderEvent(String orderId, Type type, long timeMillis) {
    public enum Type {
        PLACED,
        PAID
    }

    public OrderEvent {
        Objects.requireNonNull(orderId, "orderId");
        Objects.requireNonNull(type, "type");
    }
}
