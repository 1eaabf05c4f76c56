/** Hashing, comparison and ordered iteration of keys. */
@NullMarked
package io.keylane.store.key;

import org.jspecify.annotations.NullMarked;
