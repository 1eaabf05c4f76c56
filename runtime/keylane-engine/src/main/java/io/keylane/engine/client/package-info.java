/** A task's client of the storage nodes. */
@NullMarked
package io.keylane.engine.client;

import org.jspecify.annotations.NullMarked;
