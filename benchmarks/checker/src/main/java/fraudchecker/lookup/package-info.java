/** Compares the answers of online lookups with the sequential model. */
@NullMarked
package fraudchecker.lookup;

import org.jspecify.annotations.NullMarked;
