/** The files that the processes of a run write, one JSON object per line. */
@NullMarked
package fraudchecker.distributed.log;

import org.jspecify.annotations.NullMarked;
