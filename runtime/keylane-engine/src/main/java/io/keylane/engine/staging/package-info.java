/** Makes the segments of a worker's epochs durable on the storage nodes. */
@NullMarked
package io.keylane.engine.staging;

import org.jspecify.annotations.NullMarked;
