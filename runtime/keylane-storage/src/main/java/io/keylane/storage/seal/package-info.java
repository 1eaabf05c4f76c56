/** Fences the writers of lanes, and finds and copies their last epochs. */
@NullMarked
package io.keylane.storage.seal;

import org.jspecify.annotations.NullMarked;
