/** Reads and writes JSON field by field, for jobs that validate their own records or need the highest rate. */
@NullMarked
package io.keylane.json.stream;

import org.jspecify.annotations.NullMarked;
