/** A task's watermarks and timers. Timers are stored remotely, and loaded shortly before they are due. */
@NullMarked
package io.keylane.engine.timer;

import org.jspecify.annotations.NullMarked;
