/** Balances, holds, refunds and scores, per card. */
@NullMarked
package io.keylane.examples.fraud.card;

import org.jspecify.annotations.NullMarked;
