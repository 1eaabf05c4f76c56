/** The interface between a storage node and its local store. */
@NullMarked
package io.keylane.store;

import org.jspecify.annotations.NullMarked;
