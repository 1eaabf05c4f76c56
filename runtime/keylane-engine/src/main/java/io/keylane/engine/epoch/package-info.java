/** The checkpoint epochs of a task, from their first record to their completion. */
@NullMarked
package io.keylane.engine.epoch;

import org.jspecify.annotations.NullMarked;
