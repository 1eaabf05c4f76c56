/** Key reads, scans and outbox reads. */
@NullMarked
package io.keylane.storage.read;

import org.jspecify.annotations.NullMarked;
