/** Test doubles of the store, for the job test harness and the tests of other modules. */
@NullMarked
package io.keylane.store.testing;

import org.jspecify.annotations.NullMarked;
