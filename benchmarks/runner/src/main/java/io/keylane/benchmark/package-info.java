/** The benchmark command. */
@NullMarked
package io.keylane.benchmark;

import org.jspecify.annotations.NullMarked;
