/** The entry point of the {@code keylane} command. */
@NullMarked
package io.keylane.cli;

import org.jspecify.annotations.NullMarked;
