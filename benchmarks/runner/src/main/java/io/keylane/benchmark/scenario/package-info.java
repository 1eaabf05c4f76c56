/** What is measured: the cases and their workloads. */
@NullMarked
package io.keylane.benchmark.scenario;

import org.jspecify.annotations.NullMarked;
