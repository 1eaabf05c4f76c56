/** The job graph as the engine and the tools read it. */
@NullMarked
package io.keylane.api.graph;

import org.jspecify.annotations.NullMarked;
