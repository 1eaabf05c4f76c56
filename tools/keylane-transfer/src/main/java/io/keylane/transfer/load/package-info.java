/** Creates a job from exported files or a savepoint. */
@NullMarked
package io.keylane.transfer.load;

import org.jspecify.annotations.NullMarked;
