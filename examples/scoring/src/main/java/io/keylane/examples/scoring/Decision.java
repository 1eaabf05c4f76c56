package io.keylane.examples.scoring;

/** {@code outcome} is {@code approved}, or else names the rule or the blocklist's reason. */
public record Decision(Payment payment, double risk, String outcome) {}
