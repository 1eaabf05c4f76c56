/** Merges the logs of all hosts. */
@NullMarked
package fraudchecker.distributed.report;

import org.jspecify.annotations.NullMarked;
