/** Applies segments to memtables, seals them and flushes them to runs. */
@NullMarked
package io.keylane.store.lsm.write;

import org.jspecify.annotations.NullMarked;
