/** A scoring service with rules, a model server, lookups and two destinations. */
@NullMarked
package io.keylane.examples.scoring;

import org.jspecify.annotations.NullMarked;
