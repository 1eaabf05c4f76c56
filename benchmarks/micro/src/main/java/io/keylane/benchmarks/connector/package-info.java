/** Benchmarks of the formats, sources and sinks. */
@NullMarked
package io.keylane.benchmarks.connector;

import org.jspecify.annotations.NullMarked;
