/** One task: it reads source partitions and runs the keyed operators for its key groups. */
@NullMarked
package io.keylane.engine.task;

import org.jspecify.annotations.NullMarked;
