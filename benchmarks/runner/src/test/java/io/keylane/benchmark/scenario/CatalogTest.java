package io.keylane.benchmark.scenario;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import fraudchecker.watch.LatencyWindow;
import io.keylane.node.StartupException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class CatalogTest {
    private static final Path WORKLOADS = Path.of("../checker/workloads");

    private final Catalog catalog = new Catalog(300_000);
    private final LoadOptions options = new LoadOptions();

    @Test
    void createsValidLoadForEveryCaseAtAnyScale() throws IOException {
        for (double scale : List.of(1.0, 0.001)) {
            options.scale = scale;
            for (Case benchmarkCase : catalog.selectCases(List.of())) {
                Load load = options.createLoad(benchmarkCase, WORKLOADS, 7);
                assertEquals(7, load.workload().seed());
                assertTrue(load.workload().eventCount() > 0, benchmarkCase.getName());
            }
        }
    }

    @Test
    void comparesOnlyExistingCases() {
        for (Catalog.Ratio ratio : catalog.getRatios()) {
            assertEquals(
                    2,
                    catalog.selectCases(List.of(ratio.caseName(), ratio.referenceName()))
                            .size());
        }
    }

    @Test
    void selectsWholeNameSegments() {
        assertEquals(
                List.of("flink-local/backlog", "flink-local/latency"),
                catalog.selectCases(List.of("flink-local")).stream()
                        .map(Case::getName)
                        .toList());
        assertThrows(StartupException.class, () -> catalog.selectCases(List.of("flink")));
    }

    @Test
    void scalesRateAndDurationBySquareRoot() throws IOException {
        options.scale = 0.25;
        Load load = createLoad("worker-killed");
        assertEquals(105_000, load.rate());
        assertEquals(30 * 105_000, load.workload().eventCount());
        assertEquals(2_500_000, load.workload().cardCount());
        assertEquals(new LatencyWindow(10, 20), load.findDisturbance(Case.Fault.WORKER_KILLED));
    }

    @Test
    void keepsBacklogWithRateOption() throws IOException {
        options.rate = 5L;
        assertEquals(0, createLoad("backlog").rate());
        assertEquals(5, createLoad("headline").rate());
    }

    @Test
    void sharesPreloadOnlyIfItsEventsAreEqual() throws IOException {
        assertEquals(
                createLoad("headline").identifyPreload(), createLoad("hot-card").identifyPreload());
        assertNotEquals(
                createLoad("headline").identifyPreload(),
                createLoad("hot-merchant").identifyPreload());
    }

    @Test
    void shortensOnlyLoadsWithRateThatExceedTheDisk() throws IOException {
        long freeBytes = 70_000_000_000L;
        Load shortened = createLoad("large-state/many-cards-10").shortenToFit(freeBytes, false);
        assertTrue(shortened.estimateDiskBytes(false) <= freeBytes);
        assertEquals(249 * shortened.rate(), shortened.workload().eventCount());
        assertEquals(
                60 * shortened.rate(),
                shortened.shortenToFit(0, false).workload().eventCount());
        assertEquals(createLoad("headline"), createLoad("headline").shortenToFit(freeBytes, false));
        assertEquals(createLoad("backlog"), createLoad("backlog").shortenToFit(0, false));
    }

    private Load createLoad(String name) throws IOException {
        return options.createLoad(catalog.selectCases(List.of(name)).get(0), WORKLOADS, 1);
    }
}
