/** Reads Parquet files with parquet-java. */
@NullMarked
package io.keylane.parquet;

import org.jspecify.annotations.NullMarked;
