/** Random and scripted runs of a whole simulated cluster. */
@NullMarked
package io.keylane.simulation;

import org.jspecify.annotations.NullMarked;
