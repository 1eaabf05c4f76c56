@NullMarked
package fraudchecker.broker;

import org.jspecify.annotations.NullMarked;
