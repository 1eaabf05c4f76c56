/** The process that hosts one role. */
@NullMarked
package io.keylane.node;

import org.jspecify.annotations.NullMarked;
