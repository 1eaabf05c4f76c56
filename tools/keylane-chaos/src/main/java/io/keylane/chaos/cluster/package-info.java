/** Controls the processes, disks and network of the system under test. */
@NullMarked
package io.keylane.chaos.cluster;

import org.jspecify.annotations.NullMarked;
