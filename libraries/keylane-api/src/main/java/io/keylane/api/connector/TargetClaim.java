package io.keylane.api.connector;

/**
 * A job instance's right to publish to one target of a {@link Destination}.
 *
 * @param target names it in messages, such as {@code topic 'scores'}
 */
public record TargetClaim(String target, String jobInstanceId) {}
