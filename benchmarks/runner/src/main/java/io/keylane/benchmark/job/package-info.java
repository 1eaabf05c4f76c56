/** A job that exists only to be measured. */
@NullMarked
package io.keylane.benchmark.job;

import org.jspecify.annotations.NullMarked;
