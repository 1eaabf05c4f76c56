@NullMarked
package fraudchecker.watch;

import org.jspecify.annotations.NullMarked;
