package com.example.orders;

/** One line of the output: an order that was not paid by {@code deadlineMillis}. */
public record Reminder(String orderId, long deadlineMillis) {}
