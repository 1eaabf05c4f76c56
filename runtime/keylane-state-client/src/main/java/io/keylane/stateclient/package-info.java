/** A task's client of the storage nodes. */
@NullMarked
package io.keylane.stateclient;

import org.jspecify.annotations.NullMarked;
