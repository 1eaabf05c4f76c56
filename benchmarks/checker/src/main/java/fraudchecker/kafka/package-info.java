@NullMarked
package fraudchecker.kafka;

import org.jspecify.annotations.NullMarked;
