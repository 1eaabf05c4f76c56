/** The functions that a job implements, and what they can call. */
@NullMarked
package io.keylane.api.function;

import org.jspecify.annotations.NullMarked;
