/** The storage node: its lifecycle, message dispatch and reports. */
@NullMarked
package io.keylane.storage;

import org.jspecify.annotations.NullMarked;
