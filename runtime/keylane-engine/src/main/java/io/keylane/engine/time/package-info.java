/** Decides when a task's watermark advances and its timers become due. */
@NullMarked
package io.keylane.engine.time;

import org.jspecify.annotations.NullMarked;
