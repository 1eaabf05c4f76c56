package fraudchecker.distributed.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import fraudchecker.distributed.log.EpochEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class EpochAnalysisTest {
    private static final List<Integer> TYPICAL_END_MS = List.of(1, 1, 20, 30, 30, 50);

    private final List<EpochEntry> entries = new ArrayList<>();

    @Test
    void comparesLanesWithIndependentEpochs() {
        for (int lane = 0; lane < 19; lane++) {
            addEpochs("worker-" + lane, 1, lane, lane, 20_000, TYPICAL_END_MS);
        }
        addEpochs("slow", 1, 19, 19, 20_000, List.of(1, 1, 220, 230, 230, 250));

        var analysis = new EpochAnalysis(entries, 1000, 11_000);

        assertThat(analysis.formatRows())
                .containsEntry("Starts of lanes", "none")
                .containsEntry("Lanes; epochs per second and lane", "20; 50")
                .containsEntry("  epoch close", "11 / 19 / 20")
                .containsEntry("  in drain", "19 / 19 / 219");
        EpochAnalysis.WorkerTimes slowest = analysis.listWorkers().get(0);
        assertThat(slowest.host()).isEqualTo("slow");
        assertThat(slowest.lastShare()).isOne();
        assertThat(slowest.getTotalMs()).isCloseTo(260.5, within(1.0));
    }

    @Test
    void weighsGapOfMovedLaneByItsDuration() {
        addEpochs("first", 1, 0, 0, 5000, TYPICAL_END_MS);
        addEpochs("second", 2, 0, 7000, 20_000, TYPICAL_END_MS);

        var analysis = new EpochAnalysis(entries, 1000, 11_000);

        assertThat(analysis.countStarts()).isEqualTo(Map.of(7000L, 1));
        assertThat(analysis.computeTotals().getValue(0.5)).isBetween(50.0, 70.0);
        assertThat(analysis.computeTotals().getValue(0.9)).isCloseTo(1050, within(50.0));
    }

    private void addEpochs(String host, int attempt, int lane, long startMs, long endMs, List<Integer> phaseEndMs) {
        for (long triggerMs = startMs; triggerMs < endMs; triggerMs += 20) {
            entries.add(new EpochEntry(host, attempt, lane, triggerMs, phaseEndMs));
        }
    }
}
