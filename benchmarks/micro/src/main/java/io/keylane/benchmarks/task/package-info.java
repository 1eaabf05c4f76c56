/** The CPU time and allocation of a task thread that runs the fraud job. */
@NullMarked
package io.keylane.benchmarks.task;

import org.jspecify.annotations.NullMarked;
