/** Configures, launches and identifies node processes. */
@NullMarked
package io.keylane.cli.process;

import org.jspecify.annotations.NullMarked;
