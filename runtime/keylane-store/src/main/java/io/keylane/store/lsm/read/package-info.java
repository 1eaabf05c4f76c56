/** Lookups and scans, and the memory that they use. */
@NullMarked
package io.keylane.store.lsm.read;

import org.jspecify.annotations.NullMarked;
