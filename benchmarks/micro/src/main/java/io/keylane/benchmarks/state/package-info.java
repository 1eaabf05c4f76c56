/** A job that times each type of state and operator on a real cluster. */
@NullMarked
package io.keylane.benchmarks.state;

import org.jspecify.annotations.NullMarked;
