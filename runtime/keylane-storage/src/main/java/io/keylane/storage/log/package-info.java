/** The segment log of a job: format, group commit, recovery. */
@NullMarked
package io.keylane.storage.log;

import org.jspecify.annotations.NullMarked;
