/** The production event loops. */
@NullMarked
package io.keylane.node.loop;

import org.jspecify.annotations.NullMarked;
