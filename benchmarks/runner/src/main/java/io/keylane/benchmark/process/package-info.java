/** Child processes, and the cores and memory that they may use. */
@NullMarked
package io.keylane.benchmark.process;

import org.jspecify.annotations.NullMarked;
