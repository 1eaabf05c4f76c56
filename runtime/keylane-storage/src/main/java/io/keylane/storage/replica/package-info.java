/** The segment chains of a job's shards: staging, commit, apply, pins and log trimming. */
@NullMarked
package io.keylane.storage.replica;

import org.jspecify.annotations.NullMarked;
