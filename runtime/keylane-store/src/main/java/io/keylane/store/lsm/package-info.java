/** A log-structured merge tree per shard: reads, flushes, compaction and the manifest. */
@NullMarked
package io.keylane.store.lsm;

import org.jspecify.annotations.NullMarked;
