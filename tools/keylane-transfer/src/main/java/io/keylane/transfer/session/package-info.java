/** Runs a command's state machines and threads. */
@NullMarked
package io.keylane.transfer.session;

import org.jspecify.annotations.NullMarked;
