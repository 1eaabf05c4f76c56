/** Rolling features from history and from live input. */
@NullMarked
package io.keylane.examples.features;

import org.jspecify.annotations.NullMarked;
