/** The fraud scoring job of docs/reference/fraud-job.md: its graph, options and output formats. */
@NullMarked
package io.keylane.examples.fraud;

import org.jspecify.annotations.NullMarked;
