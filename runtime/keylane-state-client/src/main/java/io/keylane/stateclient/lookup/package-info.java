/** Lookups of committed state by key, for readers outside the job. */
@NullMarked
package io.keylane.stateclient.lookup;

import org.jspecify.annotations.NullMarked;
