/** What all parts of one leadership share: its term, its clock and its outgoing messages. */
@NullMarked
package io.keylane.coordinator.leader.context;

import org.jspecify.annotations.NullMarked;
