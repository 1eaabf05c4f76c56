/** Topics for broadcast state, and their model. */
@NullMarked
package fraudchecker.rules;

import org.jspecify.annotations.NullMarked;
