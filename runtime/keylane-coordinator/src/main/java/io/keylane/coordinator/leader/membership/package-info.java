/** The worker and storage processes that a leader knows: their liveness, admission and directives. */
@NullMarked
package io.keylane.coordinator.leader.membership;

import org.jspecify.annotations.NullMarked;
