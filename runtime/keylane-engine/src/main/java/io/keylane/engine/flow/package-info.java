/**
 * Flow control. A barrier waits for every record that a source has emitted, so each task bounds the delay of its queues
 * by limiting the unfinished input of each source. All quantities are {@link io.keylane.engine.flow.PendingBytes}.
 *
 * <pre>
 * FlowController (task) -> InputWindows (its worker) -> OutputCredits (each sending worker) -> sources
 * </pre>
 *
 * Only the controller measures and decides. The other two divide its limit by recent rates.
 */
@NullMarked
package io.keylane.engine.flow;

import org.jspecify.annotations.NullMarked;
