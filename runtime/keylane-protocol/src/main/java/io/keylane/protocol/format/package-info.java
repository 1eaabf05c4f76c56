/** Byte layouts that workers, storage nodes and tools share. */
@NullMarked
package io.keylane.protocol.format;

import org.jspecify.annotations.NullMarked;
