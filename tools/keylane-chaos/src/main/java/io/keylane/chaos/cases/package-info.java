/** Scripted faults, each with requirements on how the job and its status react. */
@NullMarked
package io.keylane.chaos.cases;

import org.jspecify.annotations.NullMarked;
