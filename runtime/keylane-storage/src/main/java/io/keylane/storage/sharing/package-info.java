/** Lets one replica of each shard flush and merge, and the others copy its runs. */
@NullMarked
package io.keylane.storage.sharing;

import org.jspecify.annotations.NullMarked;
