/** A log-structured merge tree per shard. This package assembles the parts in its subpackages. */
@NullMarked
package io.keylane.store.lsm;

import org.jspecify.annotations.NullMarked;
