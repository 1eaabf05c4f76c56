package io.keylane.coordinator.admin;

import java.util.List;
import java.util.Locale;

/**
 * One result of the diagnosis of a job.
 *
 * @param nodes the nodes that {@code description} names as faulty; both ends of a broken link
 */
public record Finding(Cause cause, List<String> nodes, String description) {
    /** The most severe first. */
    public enum Cause {
        STATE_LOST("Lost"),
        FAILED("Failed"),
        STOPPED("Stopped"),
        FINISHED("Finished"),
        CONNECTOR_UNREACHABLE("Stuck"),
        ALL_WORKERS_LOST("Stuck"),
        STORAGE_QUORUM_LOST("Stuck"),
        LEADER_CUT_OFF("Stuck"),
        SLOW_KEY("Slow"),
        FAILING("Failing"),
        STOPPING("Stopping"),
        STARTING("Starting"),
        REPLICAS_DIFFER("Wrong"),
        WATERMARK_IN_FUTURE("Wrong"),
        WORKER_SLOW("Slow"),
        CHECKPOINT_STALLED("Stuck"),
        OUTPUT_DELAYED("Stuck"),
        STORAGE_SLOW("Slow"),
        BACKLOG("Slow"),
        CALLS_SLOW("Slow"),
        CHECKPOINT_SLOW("Slow"),
        WATERMARK_STUCK("Stuck"),
        BACKFILL_SUSPENDED("Degraded"),
        WORKER_DOWN("Degraded"),
        WORKER_EXCLUDED("Degraded"),
        STORAGE_DOWN("Degraded"),
        COORDINATOR_DOWN("Degraded"),
        LINK_DOWN("Degraded"),
        UNDER_REPLICATED("Degraded"),
        REPLICAS_SHARE_HOST("Degraded"),
        IRREGULAR_RECORDS("Degraded"),
        NODES_UNKNOWN("Unknown"),
        HEALTHY("Healthy");

        private final String label;

        Cause(String label) {
            this.label = label;
        }

        /** Returns whether output flows at its normal speed despite this cause. */
        public boolean isDegradation() {
            return label.equals("Degraded");
        }

        @SuppressWarnings("AnnotateFormatMethod") // The annotation would be a dependency.
        public Finding createFinding(List<String> nodes, String format, Object... arguments) {
            return new Finding(this, nodes, String.format(Locale.ROOT, format, arguments));
        }
    }

    public String formatLine() {
        return cause.label + ": " + description;
    }
}
