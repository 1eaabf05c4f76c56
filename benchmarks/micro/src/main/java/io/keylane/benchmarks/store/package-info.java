/** Benchmarks of the local store under the fraud job's traffic. */
@NullMarked
package io.keylane.benchmarks.store;

import org.jspecify.annotations.NullMarked;
