/** Identifiers and metadata that all roles share. */
@NullMarked
package io.keylane.protocol;

import org.jspecify.annotations.NullMarked;
