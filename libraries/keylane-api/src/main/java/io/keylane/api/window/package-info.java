/** Event-time windows, written over the public keyed API. */
@NullMarked
package io.keylane.api.window;

import org.jspecify.annotations.NullMarked;
