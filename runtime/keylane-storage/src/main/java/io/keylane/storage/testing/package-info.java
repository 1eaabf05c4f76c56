/** The simulated disk of a storage node, for the job test harness, this module's tests and the cluster simulation. */
@NullMarked
package io.keylane.storage.testing;

import org.jspecify.annotations.NullMarked;
