/** Windowed totals, per merchant. */
@NullMarked
package io.keylane.examples.fraud.merchant;

import org.jspecify.annotations.NullMarked;
