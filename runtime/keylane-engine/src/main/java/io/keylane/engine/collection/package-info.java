/** Ordered access to lists and maps: pages from storage, merged with the task's uncommitted writes. */
@NullMarked
package io.keylane.engine.collection;

import org.jspecify.annotations.NullMarked;
