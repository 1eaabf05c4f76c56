/** The state machines with which tools change stored state: imports, restores and erasures. */
@NullMarked
package io.keylane.transfer.editor;

import org.jspecify.annotations.NullMarked;
