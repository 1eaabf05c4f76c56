/** The settings, disk, store and loops that all parts of a storage node share. */
@NullMarked
package io.keylane.storage.runtime;

import org.jspecify.annotations.NullMarked;
