/** A cluster of processes on this machine, with all its files in one directory. */
@NullMarked
package io.keylane.launcher.local;

import org.jspecify.annotations.NullMarked;
