/** The Avro format. */
@NullMarked
package io.keylane.avro;

import org.jspecify.annotations.NullMarked;
