/** Access to S3-compatible object storage, for storage nodes and commands. */
@NullMarked
package io.keylane.storage.object;

import org.jspecify.annotations.NullMarked;
