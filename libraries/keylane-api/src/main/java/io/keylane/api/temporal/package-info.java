/** Ordering, interval joins and sequence patterns in event time. They use only the public keyed API. */
@NullMarked
package io.keylane.api.temporal;

import org.jspecify.annotations.NullMarked;
