/** The command that runs the fraud job under faults and checks the guarantees from outside. */
@NullMarked
package io.keylane.chaos;

import org.jspecify.annotations.NullMarked;
