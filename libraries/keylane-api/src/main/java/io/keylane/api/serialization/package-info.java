/** Conversion between values and bytes. */
@NullMarked
package io.keylane.api.serialization;

import org.jspecify.annotations.NullMarked;
