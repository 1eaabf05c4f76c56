/** Memory outside the Java heap, and the entry cache in it. */
@NullMarked
package io.keylane.store.memory;

import org.jspecify.annotations.NullMarked;
