@NullMarked
package fraudchecker.verify;

import org.jspecify.annotations.NullMarked;
