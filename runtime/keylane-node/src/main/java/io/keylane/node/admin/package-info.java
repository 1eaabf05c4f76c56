/** The HTTP admin API of a node. */
@NullMarked
package io.keylane.node.admin;

import org.jspecify.annotations.NullMarked;
