/** The JSON format. */
@NullMarked
package io.keylane.json;

import org.jspecify.annotations.NullMarked;
