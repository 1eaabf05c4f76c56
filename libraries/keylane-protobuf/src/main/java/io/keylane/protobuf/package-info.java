/** The Protocol Buffers format. */
@NullMarked
package io.keylane.protobuf;

import org.jspecify.annotations.NullMarked;
