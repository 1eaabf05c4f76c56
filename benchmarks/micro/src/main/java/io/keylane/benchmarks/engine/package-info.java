/** Benchmarks of the task engine. */
@NullMarked
package io.keylane.benchmarks.engine;

import org.jspecify.annotations.NullMarked;
