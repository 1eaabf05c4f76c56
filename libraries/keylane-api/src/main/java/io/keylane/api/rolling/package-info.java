/** Rolling state: exact aggregates over windows that end at each record. It uses only the public keyed API. */
@NullMarked
package io.keylane.api.rolling;

import org.jspecify.annotations.NullMarked;
