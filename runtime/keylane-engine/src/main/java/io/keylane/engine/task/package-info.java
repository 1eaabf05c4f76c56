/** One task: its rounds, budgets and flow control, which connect sources, routing, time and keyed execution. */
@NullMarked
package io.keylane.engine.task;

import org.jspecify.annotations.NullMarked;
