@NullMarked
package fraudchecker;

import org.jspecify.annotations.NullMarked;
