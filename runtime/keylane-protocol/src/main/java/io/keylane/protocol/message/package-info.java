/** The messages between nodes. Each is an immutable record, nested in the interface of its protocol. */
@NullMarked
package io.keylane.protocol.message;

import org.jspecify.annotations.NullMarked;
