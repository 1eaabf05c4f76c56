/** The case rule-updates. */
@NullMarked
package io.keylane.benchmark.rules;

import org.jspecify.annotations.NullMarked;
