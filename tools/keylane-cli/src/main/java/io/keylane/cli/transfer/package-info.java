/** Savepoints, restores, imports and erasures: commands that copy stored state or change it. */
@NullMarked
package io.keylane.cli.transfer;

import org.jspecify.annotations.NullMarked;
