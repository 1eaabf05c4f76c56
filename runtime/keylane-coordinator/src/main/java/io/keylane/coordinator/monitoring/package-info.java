/** What the leader shows about its jobs: samples, the diagnosis, meters and the dashboard. */
@NullMarked
package io.keylane.coordinator.monitoring;

import org.jspecify.annotations.NullMarked;
