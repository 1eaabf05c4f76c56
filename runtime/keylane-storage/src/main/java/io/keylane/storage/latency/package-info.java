/** Injected response latency. */
@NullMarked
package io.keylane.storage.latency;

import org.jspecify.annotations.NullMarked;
