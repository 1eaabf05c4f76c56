/** The option --rules: broadcast state and several destinations, checked against a replay. */
@NullMarked
package io.keylane.chaos.rules;

import org.jspecify.annotations.NullMarked;
