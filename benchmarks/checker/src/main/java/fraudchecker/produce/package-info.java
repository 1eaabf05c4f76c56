@NullMarked
package fraudchecker.produce;

import org.jspecify.annotations.NullMarked;
