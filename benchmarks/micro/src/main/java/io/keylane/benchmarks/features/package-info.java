/** The input, jobs and verification of {@code benchmarks/features}. */
@NullMarked
package io.keylane.benchmarks.features;

import org.jspecify.annotations.NullMarked;
