/** A bounded source and an exactly-once sink for JSON Lines files. */
@NullMarked
package io.keylane.files;

import org.jspecify.annotations.NullMarked;
