/** Pure functions that find slow and partly connected workers, and delay their readmission. */
@NullMarked
package io.keylane.coordinator.health;

import org.jspecify.annotations.NullMarked;
