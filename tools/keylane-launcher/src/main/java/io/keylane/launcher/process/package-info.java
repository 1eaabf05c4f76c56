/** Configures, launches and identifies node processes. */
@NullMarked
package io.keylane.launcher.process;

import org.jspecify.annotations.NullMarked;
