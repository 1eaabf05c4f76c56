@NullMarked
package fraudchecker.model;

import org.jspecify.annotations.NullMarked;
