/**
 * The ordered, asynchronous execution of keyed functions.
 *
 * <ul>
 *   <li>Life cycle: {@link KeyedExecutor} starts, queues, runs and finishes each {@link Invocation}.
 *   <li>Order: {@link KeyScheduler} keeps a {@link KeyQueue} for each key with pending work.
 *   <li>Timers: {@link KeyTimers} orders due timers among the records of their key.
 *   <li>Accounting: {@link PendingWork} counts unfinished invocations for epochs and flow control.
 *   <li>User code: {@link FunctionRunner} calls a body with a {@link RequestReader}, and a callback with a {@link
 *       CallbackContext}.
 *   <li>Reads: {@link StateLoader} resolves entries, {@link DeferredWork} the requests that need the key, and {@link
 *       RunAhead} prefetches dependent reads.
 *   <li>Effects: {@link EffectApplier} applies an invocation's {@link WriteSet} atomically.
 *   <li>Observation: {@link KeyMonitor} finds hot and slow keys.
 * </ul>
 *
 * <p>With G1, a reference that is stored in a long-lived object costs a memory fence. So code that runs per record allocates its
 * readers and lists, and skips stores that change nothing (journal/worker-cpu.md).
 */
@NullMarked
package io.keylane.engine.keyed;

import org.jspecify.annotations.NullMarked;
