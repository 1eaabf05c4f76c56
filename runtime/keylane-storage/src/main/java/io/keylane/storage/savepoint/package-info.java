/** The format of a savepoint's runs, and their transfer between a storage node and object storage. */
@NullMarked
package io.keylane.storage.savepoint;

import org.jspecify.annotations.NullMarked;
