/** The input events and their validation. */
@NullMarked
package io.keylane.examples.fraud.payment;

import org.jspecify.annotations.NullMarked;
