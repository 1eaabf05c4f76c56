package fraudchecker.watch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import fraudchecker.produce.Manifest;
import fraudchecker.produce.Phase;
import fraudchecker.util.Json;
import fraudchecker.util.Utf8;
import fraudchecker.workload.Identifiers;
import fraudchecker.workload.Workload;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MeasurementsTest {
    /** 10 events per second, and a hot key that moves at index 50. */
    private static final Manifest MANIFEST = new Manifest(
            Phase.MEASURED,
            0,
            100,
            100,
            10,
            0,
            Collections.nCopies(8, 0L),
            Workload.parseProperties(Map.of("events", 100, "hot_key_period_events", 50)));

    private final Measurements measurements = new Measurements(
            MANIFEST, 0, new WatchSettings(Duration.ZERO, List.of(), 4, List.of(new LatencyWindow(2, 4)), false));

    @Test
    void selectsWindowByScheduledTime() {
        var location = new LatencyGroups.Location(0, 0, 0);
        addScore(19, location, 900);
        addScore(20, location, 10);
        addScore(39, location, 500);
        addScore(40, location, 900);
        WatchReport.Percentiles window = measurements.summarizeWindows().get("2-4");
        assertEquals(2, window.count());
        assertEquals(500, window.max(), 1);
    }

    @Test
    void groupsNeighborsOfCurrentHotCard() {
        LatencyGroups.Location first = locateCard(Identifiers.HOT_KEY);
        LatencyGroups.Location second = locateCard(Identifiers.HOT_KEY - 1);
        addScore(49, first, 100);
        addScore(49, second, 900);
        addScore(50, first, 900);
        addScore(50, second, 200);
        Map<String, WatchReport.Percentiles> groups = measurements.steadyGroups.summarizeGroups();
        assertEquals(2, groups.get("hot_card_partition").count());
        assertEquals(200, groups.get("hot_card_partition").max(), 1);
        assertEquals(4, groups.get("output_partition_0").count());
        assertEquals(900, groups.get("task_" + first.inputPartition() / 2).max(), 1);
    }

    @Test
    void omitsWarmUpFromGroups() {
        addScore(9, locateCard(Identifiers.HOT_KEY), 100);
        assertEquals(Map.of(), measurements.steadyGroups.summarizeGroups());
    }

    @Test
    void transfersWorkloadInManifest() {
        assertEquals(MANIFEST, Json.parseValue(Utf8.encodeText(Json.formatValue(MANIFEST)), Manifest.class));
    }

    @Test
    void rejectsMalformedWindow() {
        assertThrows(IllegalArgumentException.class, () -> LatencyWindow.parseRange("20"));
        assertThrows(IllegalArgumentException.class, () -> LatencyWindow.parseRange("20-10"));
    }

    private LatencyGroups.Location locateCard(int card) {
        return measurements.steadyGroups.locateKey(Utf8.encodeText(Identifiers.formatCardId(card)), 0);
    }

    private void addScore(long eventIndex, LatencyGroups.Location location, long latencyMs) {
        long epochMicros = MANIFEST.getScheduledEpochMicros(eventIndex) + latencyMs * 1000;
        measurements.addBatch(
                new ScoreBatch(0, epochMicros, LongList.of(), LongList.of(eventIndex), List.of(location)));
    }
}
