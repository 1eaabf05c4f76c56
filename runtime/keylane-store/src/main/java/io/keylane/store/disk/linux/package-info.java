/** Batched reads of the data file with Linux system calls: from the page cache, or directly from the device. */
@NullMarked
package io.keylane.store.disk.linux;

import org.jspecify.annotations.NullMarked;
