/** A job with two chained keyed operators: by card, then by merchant. */
@NullMarked
package io.keylane.examples.merchants;

import org.jspecify.annotations.NullMarked;
