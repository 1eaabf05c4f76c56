/** The fraud scoring job of docs/FRAUD_JOB.md: its graph, options and output formats. */
@NullMarked
package io.keylane.examples.fraud;

import org.jspecify.annotations.NullMarked;
