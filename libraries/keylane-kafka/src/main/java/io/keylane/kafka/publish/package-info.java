/**
 * Publishes an output stream exactly once, with producer sequences or with transactions (docs/internals/publishing.md). Like
 * {@code io.keylane.kafka.client}, it is tied to the distribution's version of kafka-clients. Jobs must not use it.
 */
@NullMarked
package io.keylane.kafka.publish;

import org.jspecify.annotations.NullMarked;
