/** Broadcast state: the worker's copy of each log, and the reads that wait for it. */
@NullMarked
package io.keylane.engine.broadcast;

import org.jspecify.annotations.NullMarked;
