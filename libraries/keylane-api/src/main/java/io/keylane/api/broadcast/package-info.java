/** Versioned tables that each worker holds completely, such as rules, blocklists and model weights. */
@NullMarked
package io.keylane.api.broadcast;

import org.jspecify.annotations.NullMarked;
