/** What all parts of the store share: shards, the lock, memory budgets, and the manifest with its commits. */
@NullMarked
package io.keylane.store.lsm.core;

import org.jspecify.annotations.NullMarked;
