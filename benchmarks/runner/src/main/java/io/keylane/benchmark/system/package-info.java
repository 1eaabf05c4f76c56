/** The systems under test. */
@NullMarked
package io.keylane.benchmark.system;

import org.jspecify.annotations.NullMarked;
