/** Writes, verifies, restores and rewrites savepoints. */
@NullMarked
package io.keylane.transfer.savepoint;

import org.jspecify.annotations.NullMarked;
