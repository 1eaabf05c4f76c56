/** The commands of a run whose generators, watchers and models are spread over many hosts. */
@NullMarked
package fraudchecker.distributed;

import org.jspecify.annotations.NullMarked;
