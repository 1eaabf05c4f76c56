/** Figures, tables and plots. */
@NullMarked
package io.keylane.benchmark.report;

import org.jspecify.annotations.NullMarked;
