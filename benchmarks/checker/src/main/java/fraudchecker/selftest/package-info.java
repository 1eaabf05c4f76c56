@NullMarked
package fraudchecker.selftest;

import org.jspecify.annotations.NullMarked;
