/** The responses of the coordinator's admin routes. */
@NullMarked
package io.keylane.coordinator.admin;

import org.jspecify.annotations.NullMarked;
