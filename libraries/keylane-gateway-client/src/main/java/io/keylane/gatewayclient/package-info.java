/** The Java client of {@code keylane gateway}. */
@NullMarked
package io.keylane.gatewayclient;

import org.jspecify.annotations.NullMarked;
