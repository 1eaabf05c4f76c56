/** Test doubles of the store, for other modules. */
@NullMarked
package io.keylane.store.testing;

import org.jspecify.annotations.NullMarked;
