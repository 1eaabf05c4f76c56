/** The clock, threads and network of a state machine. Production and simulation each implement them. */
@NullMarked
package io.keylane.protocol.runtime;

import org.jspecify.annotations.NullMarked;
