/** The reliable channels of the transport, as one state machine that runs over sockets and in the simulation. */
@NullMarked
package io.keylane.protocol.channel;

import org.jspecify.annotations.NullMarked;
