/** The processes that each handle a share of the partitions. */
@NullMarked
package fraudchecker.distributed.load;

import org.jspecify.annotations.NullMarked;
