/** Moves runs between stores: snapshots, digests, imports, and the copies of merged runs. */
@NullMarked
package io.keylane.store.lsm.transfer;

import org.jspecify.annotations.NullMarked;
