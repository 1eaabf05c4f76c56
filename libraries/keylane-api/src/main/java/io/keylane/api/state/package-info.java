/** Declarations of per-key state. */
@NullMarked
package io.keylane.api.state;

import org.jspecify.annotations.NullMarked;
