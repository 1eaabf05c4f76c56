/** Immutable sorted runs on disk, with their indexes and filters. */
@NullMarked
package io.keylane.store.run;

import org.jspecify.annotations.NullMarked;
