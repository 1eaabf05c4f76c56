/** Generates input, and computes each query's result in plain sequential code, without Keylane's operators. */
@NullMarked
package io.keylane.examples.nexmark.check;

import org.jspecify.annotations.NullMarked;
