/** A shard's recent writes, in memory. */
@NullMarked
package io.keylane.store.memtable;

import org.jspecify.annotations.NullMarked;
