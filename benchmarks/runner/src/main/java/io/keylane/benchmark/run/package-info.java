/** The execution of one case. */
@NullMarked
package io.keylane.benchmark.run;

import org.jspecify.annotations.NullMarked;
