/** The entry points of a job: its graph and its streams. */
@NullMarked
package io.keylane.api;

import org.jspecify.annotations.NullMarked;
