@NullMarked
package fraudchecker.util;

import org.jspecify.annotations.NullMarked;
