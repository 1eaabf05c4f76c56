/** The keyed queries of the Nexmark benchmark, as a job over JSON Lines files. */
@NullMarked
package io.keylane.examples.nexmark;

import org.jspecify.annotations.NullMarked;
