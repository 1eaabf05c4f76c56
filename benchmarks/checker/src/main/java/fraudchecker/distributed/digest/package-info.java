/** Additive summaries of the job's output, computed from the model and from Kafka alike. */
@NullMarked
package fraudchecker.distributed.digest;

import org.jspecify.annotations.NullMarked;
