/** Reads the state of a pinned checkpoint and renders it as JSON. */
@NullMarked
package io.keylane.transfer.state;

import org.jspecify.annotations.NullMarked;
