/** Online lookups, which have their own threads, queue and quota. */
@NullMarked
package io.keylane.storage.lookup;

import org.jspecify.annotations.NullMarked;
