/** Broadcast state: the worker's copy of each log. */
@NullMarked
package io.keylane.engine.broadcast;

import org.jspecify.annotations.NullMarked;
