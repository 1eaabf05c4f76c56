/** One class per query. Each turns the stream of events into a stream of rows. */
@NullMarked
package io.keylane.examples.nexmark.query;

import org.jspecify.annotations.NullMarked;
