/** Plans and injects faults. */
@NullMarked
package io.keylane.chaos.fault;

import org.jspecify.annotations.NullMarked;
