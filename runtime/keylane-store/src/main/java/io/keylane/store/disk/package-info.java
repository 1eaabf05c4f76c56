/** The data file, its free space, and checksums. */
@NullMarked
package io.keylane.store.disk;

import org.jspecify.annotations.NullMarked;
