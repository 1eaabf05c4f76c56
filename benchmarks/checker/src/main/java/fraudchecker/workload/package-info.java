@NullMarked
package fraudchecker.workload;

import org.jspecify.annotations.NullMarked;
