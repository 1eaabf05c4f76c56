/** Chooses, paces and executes the merges of runs. */
@NullMarked
package io.keylane.store.lsm.compaction;

import org.jspecify.annotations.NullMarked;
