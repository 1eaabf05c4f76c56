/** The worker's state machine, which connects tasks, exchange and publisher to the coordinators. */
@NullMarked
package io.keylane.engine.worker;

import org.jspecify.annotations.NullMarked;
