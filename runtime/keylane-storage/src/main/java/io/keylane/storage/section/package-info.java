/** The sections that lanes read from each other. */
@NullMarked
package io.keylane.storage.section;

import org.jspecify.annotations.NullMarked;
