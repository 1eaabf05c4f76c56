/** A task's source partitions: their readers, offsets and watermarks. */
@NullMarked
package io.keylane.engine.source;

import org.jspecify.annotations.NullMarked;
