/** A store on RocksDB. */
@NullMarked
package io.keylane.store.rocksdb;

import org.jspecify.annotations.NullMarked;
