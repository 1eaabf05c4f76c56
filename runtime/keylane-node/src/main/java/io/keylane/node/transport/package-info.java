/** Messages over TCP: framing, the handshake, connections and send buffers. */
@NullMarked
package io.keylane.node.transport;

import org.jspecify.annotations.NullMarked;
