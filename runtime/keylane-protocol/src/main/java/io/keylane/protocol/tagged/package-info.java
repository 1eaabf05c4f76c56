/** The encoding of messages and coordinator state: Java records in the Protocol Buffers wire format. */
@NullMarked
package io.keylane.protocol.tagged;

import org.jspecify.annotations.NullMarked;
