/** The background check of stored checksums, and the comparison of replicas. */
@NullMarked
package io.keylane.storage.scrub;

import org.jspecify.annotations.NullMarked;
