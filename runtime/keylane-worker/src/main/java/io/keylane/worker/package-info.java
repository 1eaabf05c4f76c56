/** The worker process: its settings, the job lookup and its start. */
@NullMarked
package io.keylane.worker;

import org.jspecify.annotations.NullMarked;
