/** Changes a job's stored state in place. */
@NullMarked
package io.keylane.transfer.edit;

import org.jspecify.annotations.NullMarked;
