package fraudchecker.model;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Merges the final states of all partition models into the expected output of the timers and the rejections. */
public final class JobResult {
    private final JobParameters parameters;
    private final List<Hold> openHolds = new ArrayList<>();
    private final List<Hold> racingHolds = new ArrayList<>();
    private final Map<MerchantWindow.Key, MerchantWindow> windows = new HashMap<>();
    private final Set<MerchantWindow.Key> reopenedWindows = new HashSet<>();
    private final Set<MerchantWindow.Key> windowsWithUnknownNewCardCount = new HashSet<>();
    private final List<Rejection> rejections = new ArrayList<>();
    private long watermark = Long.MAX_VALUE;
    private long lateEventCount;

    public JobResult(JobParameters parameters) {
        this.parameters = parameters;
    }

    /** Must be called for every input partition, also for an empty one, which holds the watermark back. */
    public synchronized void addPartition(PartitionModel model) {
        openHolds.addAll(model.getCardModel().getOpenHolds());
        racingHolds.addAll(model.getCardModel().getRacingHolds());
        for (MerchantWindow window : model.getMerchantModel().getWindows()) {
            windows.merge(window.toKey(), window, MerchantWindow::addAggregates);
        }
        reopenedWindows.addAll(model.getMerchantModel().getReopenedWindows());
        windowsWithUnknownNewCardCount.addAll(model.getMerchantModel().getWindowsWithUnknownNewCardCount());
        rejections.addAll(model.getRejections());
        watermark = Math.min(watermark, model.getWatermark());
        lateEventCount += model.getLateEventCount();
    }

    public List<Hold> getExpiredHolds() {
        return openHolds.stream().filter(this::isDue).toList();
    }

    /** Returns the holds that expire or are captured, depending on the timing of a late CAPTURE. */
    public List<Hold> getOptionalExpiredHolds() {
        return racingHolds.stream().filter(this::isDue).toList();
    }

    /** Returns the windows that are due under the final watermark, which excludes those of the closing events. */
    public List<MerchantWindow> getClosedWindows() {
        return windows.values().stream()
                .filter(window -> window.windowStart() + parameters.windowMs() - 1 <= watermark)
                .toList();
    }

    /** Returns the windows whose aggregates may be split over several rows. */
    public Set<MerchantWindow.Key> getReopenedWindows() {
        return reopenedWindows;
    }

    /** Returns the windows whose new_card_count depends on whether a late event found a seen-card entry. */
    public Set<MerchantWindow.Key> getWindowsWithUnknownNewCardCount() {
        return windowsWithUnknownNewCardCount;
    }

    public List<Rejection> getRejections() {
        return rejections;
    }

    public long getLateEventCount() {
        return lateEventCount;
    }

    private boolean isDue(Hold hold) {
        return hold.expiresAt() <= watermark;
    }
}
